package dev.headstart.core.control;

/** Billed core-seconds. The four parts are already priced and add up to {@code coreSeconds}. */
public record CostStatus(
    double coreSeconds, double hot, double starting, double warm, double broker) {
  public static final CostStatus ZERO = of(0, 0, 0, 0);

  public static CostStatus of(double hot, double starting, double warm, double broker) {
    return new CostStatus(hot + starting + warm + broker, hot, starting, warm, broker);
  }

  public CostStatus plus(CostStatus other) {
    return of(hot + other.hot, starting + other.starting, warm + other.warm, broker + other.broker);
  }

  public CostStatus minus(CostStatus other) {
    return of(hot - other.hot, starting - other.starting, warm - other.warm, broker - other.broker);
  }
}
