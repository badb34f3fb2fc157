package dev.headstart.autoscaler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.autoscaler.feedback.BacklogReading;
import dev.headstart.autoscaler.forecast.MatchForecast;
import dev.headstart.autoscaler.forecast.Phase;
import dev.headstart.autoscaler.signal.MatchDigest;
import dev.headstart.autoscaler.signal.TextSample;
import dev.headstart.autoscaler.signal.TrafficDigest;
import dev.headstart.core.config.HeadstartConfig;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ManyMatchesTest {
  private final Autoscaler autoscaler =
      new Autoscaler(HeadstartConfig.DEFAULTS, AutoscalerState.INITIAL);

  @Test
  void forecastsALargeMatchThatStartsAfterManySmallOnes() {
    List<MatchDigest> matches = new ArrayList<>();
    for (int index = 0; index < 10_000; index++) {
      matches.add(new MatchDigest("small" + index, 1, List.of()));
    }
    assertThat(listMatches(matches, 0)).hasSizeLessThan(10_000);
    matches.add(new MatchDigest("large", 10_000, List.of()));
    assertThat(listMatches(matches, 250)).contains("large").hasSizeLessThan(10_000);
  }

  @ParameterizedTest
  @CsvSource({"10, QUIET", "500, ALERT"})
  void ignoresTheTextsOfATinyMatchBesideALargeOne(int messageCount, Phase expectedPhase) {
    Phase phase = Phase.QUIET;
    for (int interval = 0; interval < 200; interval++) {
      List<TextSample> samples = new ArrayList<>();
      for (int index = 0; index < 20; index++) {
        samples.add(
            new TextSample(
                20 * interval + index, 1, 0, List.of(interval < 180 ? "w" + index : "goal")));
      }
      List<MatchDigest> matches =
          List.of(
              new MatchDigest("large", 10_000, List.of()),
              new MatchDigest("small", messageCount, samples));
      phase = makeDecision(matches, 250L * interval).phase();
    }
    assertThat(phase).isEqualTo(expectedPhase);
  }

  private List<String> listMatches(List<MatchDigest> matches, long nowMs) {
    return makeDecision(matches, nowMs).matches().stream().map(MatchForecast::match).toList();
  }

  private Decision makeDecision(List<MatchDigest> matches, long nowMs) {
    Observation observation =
        new Observation(
            List.of(new TrafficDigest("b1", 250, List.copyOf(matches))),
            List.of(),
            List.of(),
            1000,
            List.of(),
            new BacklogReading(0, 0, 0),
            0,
            0,
            RuntimeSettings.NONE,
            nowMs);
    return autoscaler.decide(observation, nowMs);
  }
}
