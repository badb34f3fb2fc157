package dev.headstart.cli.simulation;

import dev.headstart.core.InvalidInputException;
import dev.headstart.workload.Names;
import dev.headstart.workload.generator.Scenario;
import dev.headstart.workload.generator.TracePlan;
import dev.headstart.workload.generator.Vocabulary;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that select a scenario's nights. */
final class ScenarioOptions {
  private static final Pattern SEED_RANGE = Pattern.compile("(\\d{1,9})(?:-(\\d{1,9}))?");
  private static final int MAX_SEED_COUNT = 10_000;

  @Option(names = "--seeds", paramLabel = "FIRST-LAST", description = "The seeds (default: 1-8).")
  String seedRange = "1-8";

  @Option(
      names = "--vocabulary",
      paramLabel = "NAME",
      description = "For scenarios that have no vocabulary of their own (default: tuning).")
  String vocabularyName = "tuning";

  @Mixin BackgroundOption background = new BackgroundOption();

  List<Long> listSeeds() {
    return parseSeeds("--seeds", seedRange);
  }

  TracePlan createPlan(Scenario scenario, long seed) {
    Vocabulary fallback = Names.parseName(Vocabulary.class, "vocabulary", vocabularyName);
    return background.createPlan(scenario, seed, scenario.selectVocabulary(fallback));
  }

  static List<Long> parseSeeds(String option, String text) {
    Matcher range = SEED_RANGE.matcher(text);
    if (range.matches()) {
      long first = Long.parseLong(range.group(1));
      long last = range.group(2) == null ? first : Long.parseLong(range.group(2));
      if (first <= last && last - first < MAX_SEED_COUNT) {
        return LongStream.rangeClosed(first, last).boxed().toList();
      }
    }
    throw new InvalidInputException(
        "%s must be an ascending range of at most %d seeds, such as 1-20, found '%s'"
            .formatted(option, MAX_SEED_COUNT, text));
  }
}
