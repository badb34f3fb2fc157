package dev.headstart.core.config;

import static dev.headstart.core.config.ConfigChecks.require;

import java.time.Duration;

/**
 * One way to keep a worker in reserve. Suspending and resuming workers cost {@code
 * prices.starting}.
 *
 * @param resume expected time from a resume until the worker scores, used until it is measured
 * @param price billed cores of a suspended worker
 * @param suspend time until a suspension is complete; an earlier resume waits for that
 * @param minBilling for this long after a resume from this tier begins, the worker costs {@code
 *     prices.hot} even if it is suspended or terminated
 * @param minAge time from a worker's launch until it can be suspended into this tier
 * @param maxWorkers upper bound of this tier; {@code autoscaler.max_warm_workers} bounds all tiers
 *     together
 */
public record WarmTier(
    String name,
    Kind kind,
    Duration resume,
    double price,
    @DefaultValue("0s") Duration suspend,
    @DefaultValue("0s") Duration minBilling,
    @DefaultValue("0s") Duration minAge,
    @DefaultValue("1000000") int maxWorkers) {
  /** What a suspension does. */
  public enum Kind {
    /** The process is stopped with SIGSTOP on a running machine. */
    FROZEN,
    /** The machine is suspended and keeps its memory, so the process continues. */
    HIBERNATED,
    /** The machine is shut down and keeps its disk, so the process restarts. */
    STOPPED
  }

  public WarmTier {
    require(
        name.matches("\\w[\\w-]{0,31}"),
        "name",
        "must be 1 to 32 letters, digits, '_' or '-', and not start with '-'");
    AgentConfig.requireAssignableDelay(resume, "resume");
    require(price >= 0, "price", "must not be negative");
    require(maxWorkers >= 0, "max_workers", "must not be negative");
  }

  /** Returns what must be stated beside a cost figure. */
  public String describeTier() {
    return "%s (resume %s s, suspend %s s, price %s, minimum billing %d s)"
        .formatted(
            name,
            resume.toMillis() / 1000.0,
            suspend.toMillis() / 1000.0,
            price,
            minBilling.toSeconds());
  }
}
