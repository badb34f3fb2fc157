package dev.headstart.autoscaler.pool;

/**
 * Decides for how long the reserve is kept. Not thread-safe.
 *
 * <p>The reserve exists from start-up until no match has been live for {@code idle_timeout}. If the
 * warm pool is too small for it, an alert launches the remainder as hot workers. That cover is held
 * for five minutes after the alert, and five more for each further alert, so that repeated decoys
 * do not terminate and relaunch it.
 */
public final class ReserveHolds {
  private static final long COVER_HOLD_MS = 300_000;
  private static final long MAX_COVER_HOLD_MS = 1_800_000;

  private final long idleTimeoutMs;
  private long idleMs;
  private long coverHoldMs;
  private boolean wasAlerted;

  public ReserveHolds(long idleTimeoutMs) {
    this.idleTimeoutMs = idleTimeoutMs;
  }

  public void restoreHolds(long idleMs, long coverHoldMs, boolean alerted) {
    this.idleMs = idleMs;
    this.coverHoldMs = coverHoldMs;
    this.wasAlerted = alerted;
  }

  /** Advances the holds by {@code elapsedMs}. The idle time stops unless {@code trafficKnown}. */
  public void advanceTime(
      long elapsedMs, boolean trafficKnown, boolean matchLive, boolean alerted) {
    idleMs = matchLive ? 0 : idleMs + (trafficKnown ? elapsedMs : 0);
    coverHoldMs = Math.max(0, coverHoldMs - elapsedMs);
    if (alerted) {
      coverHoldMs =
          wasAlerted
              ? Math.max(coverHoldMs, COVER_HOLD_MS)
              : Math.min(coverHoldMs + COVER_HOLD_MS, MAX_COVER_HOLD_MS);
    }
    wasAlerted = alerted;
  }

  public boolean isReserveNeeded() {
    return idleMs < idleTimeoutMs;
  }

  public long getIdleMs() {
    return idleMs;
  }

  public long getCoverHoldMs() {
    return coverHoldMs;
  }
}
