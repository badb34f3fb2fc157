package dev.headstart.cli.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.membership.MoveProgress;
import org.junit.jupiter.api.Test;

class ProgressPrinterTest {
  @Test
  void scalesTheEstimateByTheObservedSpeedOfCopies() {
    ProgressPrinter printer = new ProgressPrinter();

    assertThat(printer.estimateRemainingMs(createProgress(100_000, true), 0)).isEqualTo(100_000);
    assertThat(printer.estimateRemainingMs(createProgress(100_000, true), 500_000))
        .as("the wait for a burst")
        .isEqualTo(100_000);
    assertThat(printer.estimateRemainingMs(createProgress(90_000, false), 530_000))
        .isEqualTo(270_000);
    assertThat(ProgressPrinter.describeProgress(createProgress(90_000, true), 270_000))
        .isEqualTo("About 5 min left, plus any wait for a burst; replica moves: 2 (9000 MB)");
  }

  @Test
  void estimatesNoTimeForGroupsThatMayWaitForALostBroker() {
    assertThat(ProgressPrinter.describeProgress(new MoveProgress(0, 0, 0, 0, 0, 2, 0, false), 0))
        .isEqualTo("The time left is unknown; groups without a leader or with a replica behind: 2");
    assertThat(
            ProgressPrinter.describeProgress(new MoveProgress(0, 0, 3, 0, 0, 2, 4000, false), 4000))
        .startsWith("At least 4 s left; leader moves: 3, groups without");
  }

  private static MoveProgress createProgress(long remainingMs, boolean waitsForBurst) {
    return new MoveProgress(2, 100_000 * remainingMs, 0, 0, 0, 0, remainingMs, waitsForBurst);
  }
}
