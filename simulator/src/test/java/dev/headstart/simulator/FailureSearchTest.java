package dev.headstart.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.simulator.FailureSearch.BurstResult;
import dev.headstart.workload.generator.SearchOptions;
import dev.headstart.workload.generator.WarningForm;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class FailureSearchTest {
  private static final SearchOptions QUICK =
      new SearchOptions(List.of(), Optional.empty(), Optional.empty(), Optional.of(100), 1100);

  private static final SearchOptions ANY_RATE =
      new SearchOptions(List.of(), Optional.empty(), Optional.empty(), Optional.empty(), 1100);

  private static List<BurstResult> listFailures(
      long firstSeed, long lastSeed, SearchOptions options, HeadstartConfig config) {
    return listBursts(firstSeed, lastSeed, options, config).stream()
        .filter(burst -> !burst.failedWindows().isEmpty())
        .toList();
  }

  private static List<BurstResult> listBursts(
      long firstSeed, long lastSeed, SearchOptions options, HeadstartConfig config) {
    return LongStream.rangeClosed(firstSeed, lastSeed)
        .parallel()
        .mapToObj(seed -> FailureSearch.runNight(seed, options, config))
        .flatMap(List::stream)
        .toList();
  }

  @Test
  void findsNoFailureInTheFirstNights() {
    assertThat(listFailures(1, 4, QUICK, HeadstartConfig.DEFAULTS)).isEmpty();
  }

  @Test
  @Tag("long")
  void findsNoFailureAtAnyTextRate() {
    assertThat(listFailures(1, 16, ANY_RATE, HeadstartConfig.DEFAULTS)).isEmpty();
  }

  /** The seeds are not selected, and the text rate is the search's lowest. */
  @Test
  @Tag("long")
  void failsAtMostTwoPercentOfTheBurstsInSparseTexts() {
    SearchOptions sparse =
        new SearchOptions(
            List.of(),
            Optional.empty(),
            Optional.empty(),
            Optional.of(50),
            SearchOptions.DEFAULT_DURATION_S);

    List<BurstResult> bursts = listBursts(1, 24, sparse, HeadstartConfig.DEFAULTS);

    assertThat(bursts)
        .filteredOn(burst -> !burst.failedWindows().isEmpty())
        .hasSizeLessThanOrEqualTo(bursts.size() / 50);
  }

  @Test
  void findsTheFailuresOfAPolicyWithoutTextSignals() {
    HeadstartConfig eventsOnly =
        HeadstartConfig.DEFAULTS.with(
            "autoscaler.signals", "{sentiment: false, keyword_velocity: false}");
    assertThat(listFailures(1, 1, QUICK, eventsOnly)).isNotEmpty();
  }

  @Test
  @Tag("long")
  void findsNoFailureInANightWithAWeakWarningInSparseTexts() {
    assertThat(listFailures(31, 31, ANY_RATE, HeadstartConfig.DEFAULTS)).isEmpty();
  }

  @Test
  @Tag("long")
  @ExpectedToFail(
      value = "The measured share of a brief warning in common words is too noisy to confirm it",
      withExceptions = AssertionError.class)
  void findsNoFailureInANightWithAWeakWarningInCommonWords() {
    assertThat(listFailures(12_004, 12_004, SearchOptions.NONE, HeadstartConfig.DEFAULTS))
        .isEmpty();
  }

  @Test
  @Tag("long")
  @ExpectedToFail(
      value = "A gradual warning in the reactions' words offsets their fading",
      withExceptions = AssertionError.class)
  void findsNoFailureInANightWithAGradualWarningAmidReactions() {
    assertThat(listFailures(46, 46, ANY_RATE, HeadstartConfig.DEFAULTS)).isEmpty();
  }

  @Test
  @Tag("long")
  @ExpectedToFail(
      value = "A small rise begins while its gradual warning is too weak to fire",
      withExceptions = AssertionError.class)
  void findsNoFailureInANightWithASmallRiseEarlyInAGradualWarning() {
    SearchOptions options =
        new SearchOptions(
            List.of(),
            Optional.of(WarningForm.NEW_WORDS),
            Optional.of(0.16),
            Optional.of(50),
            1100);

    assertThat(listFailures(121, 121, options, HeadstartConfig.DEFAULTS)).isEmpty();
  }
}
