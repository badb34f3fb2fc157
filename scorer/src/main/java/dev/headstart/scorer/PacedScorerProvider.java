package dev.headstart.scorer;

import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;

/** Provides {@code paced}. Option {@code wait_ms} is the time per message, 1 by default. */
public final class PacedScorerProvider implements ScorerProvider {
  private static final String WAIT_MS = "wait_ms";

  @Override
  public String getName() {
    return "paced";
  }

  @Override
  public Scorer create(Map<String, String> options) {
    double waitMs =
        new ScorerOptions(getName(), options, List.of(WAIT_MS)).getDouble(WAIT_MS, 1, 0, 60_000);
    return new PacedScorer(Math.round(waitMs * 1e6), System::nanoTime, LockSupport::parkNanos);
  }
}
