package dev.headstart.core.config;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;

/**
 * The {@code functions} section: capacity that a provider starts on demand, one core and one call
 * at a time per instance. See docs/functions.md.
 *
 * @param kind turns the tier on
 * @param target the URL of an {@code http} function, or the name or ARN of a {@code lambda} one
 * @param start expected time from a call until a new instance answers, unless a longer one is
 *     measured
 * @param price billed cores of an instance
 * @param overhead time of a call beyond its scoring, as a fraction of the scoring time
 * @param startRate instances that may be started per second, after {@code startBurst} at once
 * @param keepAlive interval of the calls that keep idle instances and count them
 * @param idleTimeout time after its last call for which the provider keeps an instance
 * @param hourlyBudget billed core-seconds per hour; by default those of a fleet of machines that
 *     scores the ceiling
 * @param secretFile holds the secret that an {@code http} function requires
 * @param tokenFile holds a bearer token for the provider's own access control; it is reloaded
 * @param endpoint replaces the regional URL of the Lambda API
 */
public record FunctionsConfig(
    Optional<Kind> kind,
    Optional<String> target,
    Duration start,
    double price,
    Billing billing,
    double overhead,
    int maxInstances,
    Rate startRate,
    int startBurst,
    Duration keepAlive,
    Duration idleTimeout,
    Optional<Double> hourlyBudget,
    Optional<Path> secretFile,
    Optional<Path> tokenFile,
    Optional<String> endpoint) {
  private static final int MAX_INSTANCE_COUNT = 10_000;
  private static final Duration MAX_START = Duration.ofSeconds(50);

  public static final FunctionsConfig DEFAULTS =
      new FunctionsConfig(
          Optional.empty(),
          Optional.empty(),
          Duration.ofSeconds(5),
          2.5,
          Billing.REQUEST,
          0.2,
          1000,
          new Rate(100),
          1000,
          Duration.ofSeconds(10),
          Duration.ofSeconds(15),
          Optional.empty(),
          Optional.empty(),
          Optional.empty(),
          Optional.empty());

  /** How the function is called. */
  public enum Kind {
    /** A POST to a URL, as on Cloud Run and Knative. */
    HTTP,
    /** The Invoke API of AWS Lambda. */
    LAMBDA
  }

  /** The time for which an instance is billed. */
  public enum Billing {
    /** While it starts or answers a call. */
    REQUEST,
    /** From its start until the provider stops it. */
    INSTANCE
  }

  public FunctionsConfig {
    ConfigChecks.require(
        kind.isPresent() || target.isEmpty(), "kind", "must be http or lambda if target is set");
    ConfigChecks.requirePositive(start, "start");
    ConfigChecks.require(start.compareTo(MAX_START) <= 0, "start", "must be at most 50s");
    ConfigChecks.requirePositive(price, "price");
    ConfigChecks.require(overhead >= 0 && overhead <= 10, "overhead", "must be between 0 and 10");
    ConfigChecks.require(
        maxInstances >= 1 && maxInstances <= MAX_INSTANCE_COUNT,
        "max_instances",
        "must be between 1 and " + MAX_INSTANCE_COUNT);
    ConfigChecks.requirePositive(startRate.perSecond(), "start_rate");
    ConfigChecks.requirePositive(startBurst, "start_burst");
    ConfigChecks.require(
        keepAlive.toSeconds() >= 2 && keepAlive.toSeconds() <= 100,
        "keep_alive",
        "must be between 2s and 100s");
    ConfigChecks.require(
        idleTimeout.compareTo(keepAlive) > 0, "idle_timeout", "must be longer than keep_alive");
    hourlyBudget.ifPresent(budget -> ConfigChecks.requirePositive(budget, "hourly_budget"));
  }

  public boolean isEnabled() {
    return kind.isPresent();
  }

  /** Returns what must be stated beside a cost figure. */
  public String describeTier() {
    return "start %s s, price %s per %s, overhead %s, at most %d instances"
        .formatted(
            start.toMillis() / 1000.0,
            price,
            billing.name().toLowerCase(Locale.ROOT),
            overhead,
            maxInstances);
  }
}
