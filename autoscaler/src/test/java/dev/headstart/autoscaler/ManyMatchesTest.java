package dev.headstart.autoscaler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.autoscaler.feedback.BacklogReading;
import dev.headstart.autoscaler.forecast.MatchForecast;
import dev.headstart.autoscaler.signal.MatchDigest;
import dev.headstart.autoscaler.signal.TrafficDigest;
import dev.headstart.core.config.HeadstartConfig;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ManyMatchesTest {
  private final Autoscaler autoscaler =
      new Autoscaler(HeadstartConfig.DEFAULTS, AutoscalerState.INITIAL);

  @Test
  void forecastsALargeMatchThatStartsAfterManySmallOnes() {
    List<MatchDigest> matches = new ArrayList<>();
    for (int index = 0; index < 190; index++) {
      matches.add(new MatchDigest("small" + index, 1, 70, List.of()));
    }
    assertThat(listMatches(matches, 0)).hasSizeLessThan(190);
    matches.add(new MatchDigest("large", 10_000, 700_000, List.of()));
    assertThat(listMatches(matches, 250)).contains("large").hasSizeLessThan(190);
  }

  private List<String> listMatches(List<MatchDigest> matches, long nowMs) {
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
    return autoscaler.decide(observation, nowMs).matches().stream()
        .map(MatchForecast::match)
        .toList();
  }
}
