package dev.headstart.autoscaler.forecast;

import dev.headstart.autoscaler.signal.TrafficSampler;
import dev.headstart.core.config.Tenant;
import dev.headstart.core.config.Tenants;
import java.util.List;

/**
 * How far the load can rise, given the tenants' ceilings, the fixtures' {@code expected_peak} and
 * {@code max_burst_ratio}.
 *
 * @param alert the bound for the matches with an alert
 * @param rise the bound for the matches with an alert or a rising rate
 */
public record BurstRoom(Tenants tenants, Bound alert, Bound rise) {
  /**
   * Messages per second above the load. Each is infinite if nothing bounds one of the matches.
   *
   * @param audienceRate what the audiences can add, which sets the steepness of their ramps
   * @param admittedRate the part of that which the tenants' ceilings admit
   */
  public record Bound(double audienceRate, double admittedRate) {
    static final Bound UNBOUNDED = new Bound(Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);

    public boolean isUnbounded() {
      return Double.isInfinite(admittedRate);
    }
  }

  /** {@code peakRate} is the highest rate that the match can reach, and may be infinite. */
  record MatchReach(MatchForecast forecast, double load, double peakRate) {}

  /** {@code isPoolRising} says that small matches of unknown tenants rise. */
  static BurstRoom compute(Tenants tenants, List<MatchReach> matches, boolean isPoolRising) {
    double[] rooms = tenants.listTenants().stream().mapToDouble(Tenant::ceilingPerSecond).toArray();
    double[] alertRates = new double[rooms.length];
    double[] riseRates = new double[rooms.length];
    boolean hasUnknownAlert = false;
    boolean hasUnknownRise = isPoolRising;
    for (MatchReach reach : matches) {
      MatchForecast match = reach.forecast();
      boolean hasAlert = !match.alertSignals().isEmpty();
      boolean mayRise = hasAlert || match.phase() == Phase.BURST;
      if (match.match().equals(TrafficSampler.OVERFLOW_MATCH)) {
        hasUnknownAlert |= hasAlert;
        hasUnknownRise |= mayRise;
        continue;
      }
      int index = tenants.getOwner(match.match()).index();
      rooms[index] = Math.max(0, rooms[index] - reach.load());
      double addedRate = Math.max(0, reach.peakRate() - reach.load());
      alertRates[index] += hasAlert ? addedRate : 0;
      riseRates[index] += mayRise ? addedRate : 0;
    }
    return new BurstRoom(
        tenants,
        hasUnknownAlert ? Bound.UNBOUNDED : sumRates(alertRates, rooms),
        hasUnknownRise ? Bound.UNBOUNDED : sumRates(riseRates, rooms));
  }

  private static Bound sumRates(double[] addedRates, double[] rooms) {
    double audienceRate = 0;
    double admittedRate = 0;
    for (int index = 0; index < rooms.length; index++) {
      audienceRate += addedRates[index];
      admittedRate += Math.min(addedRates[index], rooms[index]);
    }
    return new Bound(audienceRate, admittedRate);
  }
}
