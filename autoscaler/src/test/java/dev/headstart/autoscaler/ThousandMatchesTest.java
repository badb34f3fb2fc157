package dev.headstart.autoscaler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.autoscaler.feedback.RampEstimator;
import dev.headstart.autoscaler.feedback.SignalStatistics;
import dev.headstart.autoscaler.forecast.ClusterForecast;
import dev.headstart.autoscaler.forecast.Forecaster;
import dev.headstart.autoscaler.forecast.MatchForecast;
import dev.headstart.autoscaler.signal.TrafficDigest;
import dev.headstart.autoscaler.signal.TrafficSampler;
import dev.headstart.core.Json;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.message.MatchEvent;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three brokers' samplers feed one forecaster. The match m0 has 50,000 messages a second. */
class ThousandMatchesTest {
  private static final double CEILING = 3_000_000;
  private static final int MAX_OFFERED_TEXT_COUNT = 8;

  private final Random random = new Random(1);
  private final List<TrafficSampler> samplers =
      IntStream.range(0, 3).mapToObj(index -> new TrafficSampler("b" + index)).toList();
  private final Forecaster forecaster =
      new Forecaster(
          HeadstartConfig.DEFAULTS.with("autoscaler.max_burst_ratio", "45").autoscaler(),
          new SignalStatistics(),
          new RampEstimator(10_000));
  private final Map<String, Double> ratesByMatch = new HashMap<>(Map.of("m0", 50_000.0));
  private final Map<String, Integer> topicSizesByMatch = new HashMap<>();
  private final List<MatchEvent> events = new ArrayList<>();
  private final Set<String> alertedMatches = new TreeSet<>();
  private List<TrafficDigest> digests = List.of();
  private boolean hasTexts;
  private long nowMs;

  @Test
  void aGoalAlertsOnlyItsOwnMatch() {
    addMatches(1000, 8);
    runSeconds(5);

    sendEvent("m999", "goal");

    assertThat(runSeconds(1).room().alert().admittedRate()).isBetween(44.0 * 8, 46.0 * 8);
    assertThat(alertedMatches).containsExactly("m999");
  }

  @Test
  void everyGoalOfALargeFeedHasItsOwnAlert() {
    addMatches(1000, 8);
    ratesByMatch.keySet().forEach(match -> sendEvent(match, "kickoff"));
    runSeconds(5);

    ratesByMatch.keySet().forEach(match -> sendEvent(match, "goal"));
    runSeconds(1);

    assertThat(alertedMatches).hasSameElementsAs(ratesByMatch.keySet());
    assertThat(forecaster.saveWarnings(nowMs)).hasSizeLessThan(1000).containsKey("m0");
  }

  @Test
  void aGoalOfACombinedMatchIsHedgedUnderItsOwnName() {
    addMatches(5000, 4);
    sendEvent("m0", "kickoff");
    Set<String> combined = new TreeSet<>(ratesByMatch.keySet());
    runSeconds(3).matches().forEach(match -> combined.remove(match.match()));
    String match = combined.iterator().next();

    sendEvent(match, "goal");

    assertThat(runSeconds(1).room().alert().admittedRate()).isBetween(45.0 * 4, 5000.0);
    assertThat(alertedMatches).containsExactly(match);
  }

  @Test
  void batchesWithANewMatchOnEveryLineAddOnlyTheOverflowEntry() {
    addMatches(3, 100);
    runSeconds(5);

    for (int batchIndex = 0; batchIndex < 6; batchIndex++) {
      for (int line = 0; line < 20_000; line++) {
        samplers.get(batchIndex % 3).offerUnsampled("room" + batchIndex + "-" + line, 1);
      }
      runSeconds(1);
    }

    List<MatchForecast> matches = runSeconds(1).matches();
    assertThat(matches.size()).isEqualTo(4);
    assertThat(matches)
        .extracting(MatchForecast::match)
        .containsExactlyInAnyOrder("m0", "m1", "m2", TrafficSampler.OVERFLOW_MATCH);
  }

  @Test
  void aGoalOfAnUnknownIdAmongManyMatchesIsHedgedForTheLargestCandidate() {
    addMatches(20, 1000);
    runSeconds(10);

    sendEvent("feed-17", "goal");

    assertThat(runSeconds(1).room().alert().admittedRate()).isGreaterThan(44 * 50_000.0);
    assertThat(alertedMatches).containsExactly("feed-17");
  }

  @Test
  void theHedgeFollowsAnAudienceThatHasJustArrived() {
    addMatches(100, 100);
    runSeconds(60);
    for (int second = 1; second <= 40; second++) {
      ratesByMatch.put("m7", 100 + 500.0 * second);
      runSeconds(1);
    }

    sendEvent("m7", "goal");

    assertThat(runSeconds(1).room().alert().admittedRate()).isGreaterThan(45 * 20_000.0);
  }

  @Test
  void theHedgeHoldsDuringABurstAndGrowsIfTheRatioIsExceeded() {
    addMatches(100, 100);
    runSeconds(60);
    sendEvent("m7", "goal");
    runSeconds(10);

    ratesByMatch.put("m7", 3000.0);
    assertThat(runSeconds(10).room().alert().admittedRate()).isBetween(1400.0, 1600.0);

    ratesByMatch.put("m7", 6000.0);
    assertThat(runSeconds(10).room().alert().admittedRate()).isGreaterThan(100_000);
  }

  @ParameterizedTest
  @CsvSource({"1000, 3000, 4000", "3000, 100000, 300000"})
  void aRiseDuringAnAlertIsAnAudienceOnlyIfItLasts(
      double laterRate, double minRoom, double maxRoom) {
    addMatches(10, 100);
    runSeconds(60);
    sendEvent("m7", "goal");
    runSeconds(10);
    ratesByMatch.put("m7", 3000.0);
    runSeconds(20);
    ratesByMatch.put("m7", laterRate);
    runSeconds(40);

    sendEvent("m7", "penalty");

    assertThat(runSeconds(1).room().alert().admittedRate()).isBetween(minRoom, maxRoom);
  }

  @Tag("long")
  @ParameterizedTest
  @ValueSource(ints = {1, 6})
  void findsOnlyTheWarningAmongAThousandMatchesOfAHundredMessagesASecond(int topicSize) {
    hasTexts = true;
    addMatches(1000, 100);
    // The full detectors of m0 have false alerts of their own.
    runSeconds(60);
    assertThat(alertedMatches).isSubsetOf("m0");

    topicSizesByMatch.put("m777", topicSize);
    runSeconds(10);

    assertThat(alertedMatches).contains("m777").isSubsetOf("m0", "m777");
    assertThat(Json.encode(digests.get(0)).length).isLessThan(400_000);
  }

  private void addMatches(int matchCount, double rate) {
    IntStream.range(1, matchCount).forEach(index -> ratesByMatch.put("m" + index, rate));
  }

  private void sendEvent(String match, String name) {
    events.add(new MatchEvent(match, name, null, null));
  }

  private ClusterForecast runSeconds(int seconds) {
    for (long endMs = nowMs + 1000L * seconds; ; ) {
      nowMs += TrafficDigest.INTERVAL_MS;
      samplers.forEach(
          sampler ->
              ratesByMatch.forEach((match, rate) -> offerMessages(sampler, match, rate / 12)));
      digests = samplers.stream().map(sampler -> sampler.drain(TrafficDigest.INTERVAL_MS)).toList();
      forecaster.addInputs(digests, List.copyOf(events), CEILING, nowMs);
      events.clear();
      ClusterForecast forecast = forecaster.updateForecast(CEILING, 12_000, nowMs);
      forecast.matches().stream()
          .filter(match -> !match.alertSignals().isEmpty())
          .map(MatchForecast::match)
          .forEach(alertedMatches::add);
      if (nowMs == endMs) {
        return forecast;
      }
    }
  }

  /** A topic replaces a word in a quarter of the texts. */
  private void offerMessages(TrafficSampler sampler, String match, double messageCount) {
    if (!hasTexts) {
      sampler.offerUnsampled(match, messageCount);
      return;
    }
    int topicSize = topicSizesByMatch.getOrDefault(match, 0);
    for (int index = 0; index < MAX_OFFERED_TEXT_COUNT; index++) {
      String lastWord =
          topicSize > 0 && random.nextInt(4) == 0
              ? "topic" + random.nextInt(topicSize)
              : drawWord();
      byte[] text =
          String.join(" ", drawWord(), drawWord(), drawWord(), drawWord(), lastWord)
              .getBytes(StandardCharsets.UTF_8);
      sampler.offer(match, text, 0, text.length, messageCount / MAX_OFFERED_TEXT_COUNT);
    }
  }

  /** Draws from 5,000 words by Zipf's law. */
  private String drawWord() {
    return "w" + (int) Math.pow(5000, random.nextDouble());
  }
}
