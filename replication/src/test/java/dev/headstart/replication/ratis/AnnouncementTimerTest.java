package dev.headstart.replication.ratis;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AnnouncementTimerTest {
  @ParameterizedTest
  @CsvSource({"8, 9", "24, 27", "60, 0"})
  void delaysAnAnnouncementOnlyWhileEntriesAreFrequent(long gapMs, long expectedDelayMs) {
    AnnouncementTimer timer = new AnnouncementTimer(0);
    long nowNs = 0;
    for (int index = 0; index < 200; index++) {
      nowNs += MILLISECONDS.toNanos(gapMs);
      timer.recordEntries(nowNs);
    }

    assertThat(timer.getDelayNs(nowNs + MILLISECONDS.toNanos(3)))
        .isCloseTo(MILLISECONDS.toNanos(expectedDelayMs), within(100L));
    assertThat(timer.getDelayNs(nowNs + MILLISECONDS.toNanos(expectedDelayMs + 4))).isZero();
  }
}
