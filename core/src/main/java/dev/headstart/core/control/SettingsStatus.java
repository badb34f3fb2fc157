package dev.headstart.core.control;

import dev.headstart.core.config.Tenants;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /v1/settings}: the values in force. Times are ISO 8601, in UTC.
 *
 * @param ceiling messages per second
 * @param retentionMs null while it is unknown, which it is only before every shard has reported
 * @param pin null unless a pin is in force
 * @param calibration YAML with the {@code autoscaler} keys that a calibration sets, or null
 */
public record SettingsStatus(
    double ceiling,
    @Nullable Long retentionMs,
    @Nullable Pin pin,
    List<Fixture> fixtures,
    @Nullable String calibration,
    Tenants tenants) {
  public SettingsStatus {
    tenants = Objects.requireNonNullElse(tenants, Tenants.NONE); // A broker before release 0.5.
  }

  /** At least {@code workers} workers are hot until {@code until}. */
  public record Pin(int workers, String until) {}

  /** A scheduled match. {@code expectedPeak} is in messages per second. */
  public record Fixture(String match, String kickoff, String end, @Nullable Double expectedPeak) {}
}
