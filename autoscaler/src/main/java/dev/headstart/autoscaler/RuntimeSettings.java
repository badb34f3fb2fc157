package dev.headstart.autoscaler;

import dev.headstart.core.config.AdmissionConfig;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.Rate;
import dev.headstart.core.config.TenantSettings;
import dev.headstart.core.config.Tenants;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The settings that an operator changes without a restart. Times are Unix time in milliseconds.
 *
 * @param ceiling messages per second that replace {@code admission.ceiling}, or null
 * @param fixtures scheduled matches, for which the reserve is ready at the start time
 * @param pin a temporary lower bound of the hot pool, or null
 * @param calibration YAML that replaces keys of the {@code autoscaler} section, or null
 * @param resetId changes whenever the learned values are to be discarded
 * @param tenants null until the cluster has had a {@code tenants} section
 */
public record RuntimeSettings(
    @Nullable Double ceiling,
    List<Fixture> fixtures,
    @Nullable Pin pin,
    @Nullable String calibration,
    long resetId,
    @Nullable TenantSettings tenants) {
  public static final RuntimeSettings NONE = new RuntimeSettings(null, List.of(), null);

  public RuntimeSettings(@Nullable Double ceiling, List<Fixture> fixtures, @Nullable Pin pin) {
    this(ceiling, fixtures, pin, null, 0);
  }

  public RuntimeSettings(
      @Nullable Double ceiling,
      List<Fixture> fixtures,
      @Nullable Pin pin,
      @Nullable String calibration,
      long resetId) {
    this(ceiling, fixtures, pin, calibration, resetId, null);
  }

  /** A scheduled match. {@code expectedPeak} is in messages per second, or 0 if it is unknown. */
  public record Fixture(String match, long startMs, long endMs, double expectedPeak) {}

  /** Keeps at least {@code workerCount} workers hot until {@code untilMs}. */
  public record Pin(int workerCount, long untilMs) {}

  /** Returns the tenants in effect. */
  public Tenants resolveTenants(Tenants configured) {
    return tenants != null ? tenants.current() : configured;
  }

  /** Returns the ceiling in effect, in messages per second. */
  public double resolveCeiling(AdmissionConfig admission) {
    return ceiling != null ? ceiling : admission.ceiling().perSecond();
  }

  /**
   * Returns the highest expected total rate. The {@code current} fixtures replace {@code max_peak},
   * and so does a raised ceiling, because {@code max_peak} was chosen for a smaller audience.
   */
  double resolvePeak(HeadstartConfig config, List<Fixture> current) {
    double limit = resolveCeiling(config.admission());
    double configuredPeak =
        config
            .autoscaler()
            .maxPeak()
            .map(Rate::perSecond)
            .filter(unused -> limit <= config.admission().ceiling().perSecond())
            .orElse(limit);
    double expectedPeak = current.stream().mapToDouble(Fixture::expectedPeak).sum();
    return !current.isEmpty() && current.stream().allMatch(fixture -> fixture.expectedPeak() > 0)
        ? expectedPeak
        : Math.max(configuredPeak, expectedPeak);
  }

  /** Returns the highest expected peak of each match whose fixtures in progress all have one. */
  Map<String, Double> getExpectedPeaks(long wallClockMs) {
    return listFixturesWithin(0, wallClockMs).stream()
        .collect(
            Collectors.toMap(
                Fixture::match,
                fixture ->
                    fixture.expectedPeak() > 0 ? fixture.expectedPeak() : Double.POSITIVE_INFINITY,
                Math::max));
  }

  int getPinnedWorkerCount(long wallClockMs) {
    return pin != null && wallClockMs < pin.untilMs() ? pin.workerCount() : 0;
  }

  boolean hasFixtureAfter(long wallClockMs) {
    return fixtures.stream().anyMatch(fixture -> fixture.startMs() > wallClockMs);
  }

  /** Returns the fixtures that are in progress or start within {@code leadMs}. */
  List<Fixture> listFixturesWithin(long leadMs, long wallClockMs) {
    return fixtures.stream()
        .filter(
            fixture -> wallClockMs + leadMs >= fixture.startMs() && wallClockMs < fixture.endMs())
        .toList();
  }
}
