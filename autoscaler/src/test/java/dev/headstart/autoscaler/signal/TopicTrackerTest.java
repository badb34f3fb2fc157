package dev.headstart.autoscaler.signal;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class TopicTrackerTest {
  private enum Input {
    UNCHANGED,
    DIFFERENT,
    FIRING,
    BURST_RISING
  }

  private final TopicTracker tracker =
      new TopicTracker(
          DetectorParameters.DEFAULTS.windows().getSettlingIntervals(), Duration.ofSeconds(90));

  @Test
  void explainsATopicThatOutlastsMaxLead() {
    assertThat(addInput(Input.DIFFERENT, 60_000)).isEqualTo(TopicState.ORDINARY);
    assertThat(addInput(Input.FIRING, 12_000)).isEqualTo(TopicState.EMERGING);
    assertThat(addInput(Input.FIRING, 250)).isEqualTo(TopicState.ESTABLISHED);
    assertThat(addInput(Input.FIRING, 77_750)).isEqualTo(TopicState.ESTABLISHED);
    assertThat(addInput(Input.FIRING, 250)).isEqualTo(TopicState.LATE_TAIL);
  }

  @Test
  void endsAnUnexplainedTopicWithItsFiring() {
    addInput(Input.FIRING, 20_000);

    assertThat(addInput(Input.DIFFERENT, 250)).isEqualTo(TopicState.ORDINARY);
    assertThat(tracker.getAgeIntervals()).isZero();
  }

  @Test
  void explainsReactionsUntilTheTextsAreUnchangedFor12Seconds() {
    addInput(Input.FIRING, 20_000);

    assertThat(addInput(Input.BURST_RISING, 10_000)).isEqualTo(TopicState.BURST_RISING);
    assertThat(addInput(Input.DIFFERENT, 24_000)).isEqualTo(TopicState.EARLY_TAIL);
    assertThat(addInput(Input.DIFFERENT, 250)).isEqualTo(TopicState.LATE_TAIL);
    assertThat(addInput(Input.UNCHANGED, 11_750)).isEqualTo(TopicState.LATE_TAIL);
    assertThat(addInput(Input.UNCHANGED, 250)).isEqualTo(TopicState.ESTABLISHED);
    assertThat(addInput(Input.UNCHANGED, 250)).isEqualTo(TopicState.ORDINARY);
  }

  private TopicState addInput(Input input, long durationMs) {
    for (long timeMs = 0; timeMs < durationMs; timeMs += TrafficDigest.INTERVAL_MS) {
      tracker.addInterval(
          input == Input.BURST_RISING, input != Input.UNCHANGED, input == Input.FIRING);
    }
    return tracker.getState();
  }
}
