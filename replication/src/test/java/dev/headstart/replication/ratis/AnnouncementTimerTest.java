package dev.headstart.replication.ratis;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AnnouncementTimerTest {
  @ParameterizedTest
  @CsvSource({"10, 9", "50, 0"})
  void delaysAnAnnouncementOnlyWhileEntriesAreFrequent(long gapMs, long expectedDelayMs) {
    AnnouncementTimer timer = new AnnouncementTimer(0);
    long nowNs = 0;
    for (int index = 0; index < 50; index++) {
      nowNs += MILLISECONDS.toNanos(gapMs);
      timer.recordEntries(nowNs);
    }

    assertThat(timer.getDelayNs(nowNs + MILLISECONDS.toNanos(3)))
        .isEqualTo(MILLISECONDS.toNanos(expectedDelayMs));
    assertThat(timer.getDelayNs(nowNs + MILLISECONDS.toNanos(12))).isZero();
  }
}
