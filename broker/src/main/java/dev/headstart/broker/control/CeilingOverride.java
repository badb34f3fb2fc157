package dev.headstart.broker.control;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executor;

/**
 * This broker's copy of a ceiling that was set at run time, in messages per second. After a restart
 * it applies until the first update from a controller. Thread-safe.
 */
final class CeilingOverride {
  private static final double NO_OVERRIDE = 0;

  private final double configuredCeiling;
  private final CachedValueFile<Double> override;

  CeilingOverride(Path file, double configuredCeiling, Executor diskExecutor) throws IOException {
    this.configuredCeiling = configuredCeiling;
    override = new CachedValueFile<>(file, Double.class, NO_OVERRIDE, diskExecutor);
  }

  /** Records the ceiling in force, which is an override if it differs from the configured one. */
  void recordCeiling(double ceiling) {
    override.setValue(ceiling == configuredCeiling ? NO_OVERRIDE : ceiling);
  }

  double getCeiling() {
    double ceiling = override.getValue();
    return ceiling == NO_OVERRIDE ? configuredCeiling : ceiling;
  }
}
