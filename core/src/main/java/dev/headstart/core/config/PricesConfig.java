package dev.headstart.core.config;

/**
 * The {@code prices} section, in billed cores.
 *
 * @param hot price of a scoring worker
 * @param starting price of a starting or resuming worker
 * @param warm price of a suspended worker
 * @param brokerCores cores of all brokers together
 */
public record PricesConfig(double hot, double starting, double warm, double brokerCores) {
  public static final PricesConfig DEFAULTS = new PricesConfig(1, 1, 0.1, 24);

  public PricesConfig {
    ConfigChecks.requirePositive(hot, "hot");
    ConfigChecks.require(starting >= 0, "starting", "must not be negative");
    ConfigChecks.require(warm >= 0, "warm", "must not be negative");
    ConfigChecks.require(brokerCores >= 0, "broker_cores", "must not be negative");
  }
}
