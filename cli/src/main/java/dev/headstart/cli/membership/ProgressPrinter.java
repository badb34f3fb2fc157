package dev.headstart.cli.membership;

import dev.headstart.core.membership.MoveProgress;
import java.util.ArrayList;
import java.util.List;

/**
 * Describes a {@link MoveProgress}, and corrects its estimate by the speed that it has observed.
 */
final class ProgressPrinter {
  private static final long PRINT_INTERVAL_MS = 2000;

  /** Until the estimate has fallen by this much, the observed speed is mostly noise. */
  private static final long MIN_OBSERVED_MS = 5000;

  private long previousTimeMs;
  private long previousRemainingMs;
  private long observedMs;
  private long completedMs;
  private long printAtMs = Long.MIN_VALUE;

  /** {@code nowMs} is monotonic. */
  void printProgress(MoveProgress progress, long nowMs) {
    long remainingMs = estimateRemainingMs(progress, nowMs);
    if (nowMs >= printAtMs && !progress.isComplete()) {
      printAtMs = nowMs + PRINT_INTERVAL_MS;
      System.out.println(describeProgress(progress, remainingMs));
    }
  }

  long estimateRemainingMs(MoveProgress progress, long nowMs) {
    if (previousRemainingMs > 0 && progress.bytesToCopy() > 0 && !progress.waitsForBurst()) {
      observedMs += nowMs - previousTimeMs;
      completedMs += previousRemainingMs - progress.remainingMs();
    }
    previousTimeMs = nowMs;
    previousRemainingMs = progress.remainingMs();
    return completedMs < MIN_OBSERVED_MS
        ? progress.remainingMs()
        : Math.round((double) progress.remainingMs() * observedMs / completedMs);
  }

  static String describeProgress(MoveProgress progress, long remainingMs) {
    List<String> parts = new ArrayList<>();
    addPart(parts, progress.lanesToAdd(), "lanes to add: %d");
    addPart(parts, progress.lanesToSeal(), "lanes to seal: %d");
    addPart(
        parts,
        progress.replicaMoves(),
        "replica moves: %d (" + progress.bytesToCopy() / 1_000_000 + " MB)");
    addPart(parts, progress.leaderMoves(), "leader moves: %d");
    addPart(
        parts, progress.unsettledGroups(), "groups without a leader or with a replica behind: %d");
    // Such a group may be waiting for a broker that never returns.
    boolean isOpenEnded = progress.unsettledGroups() > 0;
    if (isOpenEnded && remainingMs == 0) {
      return "The time left is unknown; " + String.join(", ", parts);
    }
    long seconds = Math.max(1, Math.round(remainingMs / 1000.0));
    return "%s %s left%s; %s"
        .formatted(
            isOpenEnded ? "At least" : "About",
            seconds < 120 ? seconds + " s" : Math.round(seconds / 60.0) + " min",
            progress.waitsForBurst() ? ", plus any wait for a burst" : "",
            String.join(", ", parts));
  }

  private static void addPart(List<String> parts, int count, String format) {
    if (count > 0) {
      parts.add(format.replace("%d", Integer.toString(count)));
    }
  }
}
