package dev.headstart.autoscaler;

import dev.headstart.core.config.AdmissionConfig;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings that an operator changes without a restart. Times are Unix time in milliseconds.
 *
 * @param ceiling messages per second that replace {@code admission.ceiling}, or null
 * @param fixtures scheduled matches, for which the reserve is ready at the start time
 * @param pin a temporary lower bound of the hot pool, or null
 */
public record RuntimeSettings(@Nullable Double ceiling, List<Fixture> fixtures, @Nullable Pin pin) {
  public static final RuntimeSettings NONE = new RuntimeSettings(null, List.of(), null);

  /** A scheduled match. */
  public record Fixture(String match, long startMs, long endMs) {}

  /** Keeps at least {@code workerCount} workers hot until {@code untilMs}. */
  public record Pin(int workerCount, long untilMs) {}

  /** Returns the ceiling in effect, in messages per second. */
  public double resolveCeiling(AdmissionConfig admission) {
    return ceiling != null ? ceiling : admission.ceiling().perSecond();
  }

  int getPinnedWorkerCount(long wallClockMs) {
    return pin != null && wallClockMs < pin.untilMs() ? pin.workerCount() : 0;
  }

  boolean hasFixtureAfter(long wallClockMs) {
    return fixtures.stream().anyMatch(fixture -> fixture.startMs() > wallClockMs);
  }

  /** Returns whether a fixture is in progress or starts within {@code leadMs}. */
  boolean hasFixtureWithin(long leadMs, long wallClockMs) {
    return fixtures.stream()
        .anyMatch(
            fixture -> wallClockMs + leadMs >= fixture.startMs() && wallClockMs < fixture.endMs());
  }
}
