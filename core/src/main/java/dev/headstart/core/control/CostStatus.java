package dev.headstart.core.control;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_DEFAULT;

import com.fasterxml.jackson.annotation.JsonInclude;

/**
 * Billed core-seconds. The five parts are already priced and add up to {@code coreSeconds}.
 *
 * @param estimated how much of {@code coreSeconds} was billed afterwards, for times in which no
 *     broker ran
 */
public record CostStatus(
    double coreSeconds,
    double hot,
    double starting,
    double warm,
    double broker,
    @JsonInclude(NON_DEFAULT) double functions,
    @JsonInclude(NON_DEFAULT) double estimated) {
  public static final CostStatus ZERO = of(0, 0, 0, 0);

  public static CostStatus of(double hot, double starting, double warm, double broker) {
    return sumParts(hot, starting, warm, broker, 0, 0);
  }

  public static CostStatus ofFunctions(double functions) {
    return sumParts(0, 0, 0, 0, functions, 0);
  }

  private static CostStatus sumParts(
      double hot, double starting, double warm, double broker, double functions, double estimated) {
    return new CostStatus(
        hot + starting + warm + broker + functions,
        hot,
        starting,
        warm,
        broker,
        functions,
        estimated);
  }

  public CostStatus markEstimated() {
    return sumParts(hot, starting, warm, broker, functions, coreSeconds);
  }

  public CostStatus plus(CostStatus other) {
    return sumParts(
        hot + other.hot,
        starting + other.starting,
        warm + other.warm,
        broker + other.broker,
        functions + other.functions,
        estimated + other.estimated);
  }

  public CostStatus minus(CostStatus other) {
    return sumParts(
        hot - other.hot,
        starting - other.starting,
        warm - other.warm,
        broker - other.broker,
        functions - other.functions,
        estimated - other.estimated);
  }
}
