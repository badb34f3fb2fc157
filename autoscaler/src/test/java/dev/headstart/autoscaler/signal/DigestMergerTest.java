package dev.headstart.autoscaler.signal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class DigestMergerTest {
  private final DigestMerger merger = new DigestMerger();

  private double mergeRate(long nowMs, String... brokerIds) {
    List<TrafficDigest> digests =
        Arrays.stream(brokerIds)
            .map(
                brokerId ->
                    new TrafficDigest(
                        brokerId, 250, List.of(new MatchDigest("m1", 100, List.of()))))
            .toList();
    return merger.mergeDigests(digests, nowMs).get("m1").rate();
  }

  @Test
  void keepsTheRateWhenADigestArrivesOneIntervalLate() {
    assertThat(mergeRate(0, "b1", "b2")).isEqualTo(800);
    assertThat(mergeRate(250, "b1")).isEqualTo(800);
    assertThat(mergeRate(500, "b1", "b2", "b2")).isEqualTo(800);
  }

  @Test
  void reportsIncompleteTrafficUntilASilentBrokerExpires() {
    mergeRate(0, "b1", "b2");
    assertThat(mergeRate(2000, "b1")).isEqualTo(400);
    assertThat(merger.isComplete(2000)).isFalse();
    mergeRate(11_000, "b1");
    assertThat(merger.isComplete(11_000)).isTrue();
    assertThat(merger.hasFreshDigest(13_000)).isFalse();
  }
}
