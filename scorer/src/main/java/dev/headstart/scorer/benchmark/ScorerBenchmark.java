package dev.headstart.scorer.benchmark;

import dev.headstart.scorer.Scorer;
import dev.headstart.scorer.Scorers;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Measures a scorer's messages/s on one thread, and prints that figure last. It times whole passes
 * over the file, so that a faster version is measured on the same texts.
 */
public final class ScorerBenchmark {
  private static final String USAGE = "usage: ScorerBenchmark FILE [SCORER [OPTION=VALUE]...]";

  /** The tasks of a lightly loaded worker, and then of a busy one. */
  private static final List<Integer> TEXTS_PER_CALL = List.of(1, 5, 50);

  private static final int WARM_UP_TEXT_COUNT = 1_000;

  private ScorerBenchmark() {}

  public static void main(String[] arguments) {
    try {
      runBenchmark(List.of(arguments), Duration.ofSeconds(5), System.out);
    } catch (IllegalArgumentException e) {
      System.err.println(e.getMessage());
      System.exit(2);
    }
  }

  static void runBenchmark(List<String> arguments, Duration minDuration, PrintStream output) {
    if (arguments.isEmpty()) {
      throw new IllegalArgumentException(USAGE);
    }
    String name = arguments.size() > 1 ? arguments.get(1) : Scorers.DEFAULT_NAME;
    Map<String, String> options = parseOptions(arguments.stream().skip(2).toList());
    List<String> texts = TextFiles.readTexts(Path.of(arguments.get(0)));
    long loadStartNs = System.nanoTime();
    try (Scorer scorer = Scorers.load(name, options)) {
      output.printf(
          Locale.ROOT,
          "scorer %s loaded in %d ms; %d texts%n",
          name,
          (System.nanoTime() - loadStartNs) / 1_000_000,
          texts.size());
      List<String> warmUpTexts = texts.subList(0, Math.min(texts.size(), WARM_UP_TEXT_COUNT));
      double warmUpRate = measureRate(scorer, warmUpTexts, 50, minDuration.dividedBy(2));
      output.printf(Locale.ROOT, "warm-up: %.0f/s%n", warmUpRate);
      for (int textsPerCall : TEXTS_PER_CALL) {
        double rate = measureRate(scorer, texts, textsPerCall, minDuration);
        output.printf(Locale.ROOT, "%d per call: %.1f messages/s%n", textsPerCall, rate);
      }
    }
  }

  private static Map<String, String> parseOptions(List<String> arguments) {
    Map<String, String> options = new HashMap<>();
    for (String argument : arguments) {
      String[] keyAndValue = argument.split("=", 2);
      if (keyAndValue.length != 2) {
        throw new IllegalArgumentException("option '" + argument + "' has no value; " + USAGE);
      }
      options.put(keyAndValue[0], keyAndValue[1]);
    }
    return options;
  }

  private static double measureRate(
      Scorer scorer, List<String> texts, int textsPerCall, Duration minDuration) {
    long startNs = System.nanoTime();
    long messageCount = 0;
    do {
      for (int from = 0; from < texts.size(); from += textsPerCall) {
        int to = Math.min(texts.size(), from + textsPerCall);
        messageCount += scorer.score(texts.subList(from, to)).length;
      }
    } while (System.nanoTime() - startNs < minDuration.toNanos());
    return messageCount * 1e9 / (System.nanoTime() - startNs);
  }
}
