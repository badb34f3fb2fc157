package dev.headstart.core.config;

import static dev.headstart.core.config.ConfigChecks.require;

import java.time.Duration;
import java.util.Optional;

/**
 * The {@code agent} section.
 *
 * @param id the agent's name, unique in the cluster; by default one is generated and kept in the
 *     data directory
 * @param slots the most workers, in any state, that the agent runs; by default one per core
 * @param coldStartDelay the least time from a launch until the worker takes tasks. It reproduces a
 *     cloud machine's boot time, so set it only in tests and demonstrations
 *     (journal/process-supervision.md).
 * @param resumeDelay the least time from a resume until the worker takes tasks; like {@code
 *     coldStartDelay}, it is for tests and demonstrations. If it is not 0 and the brokers have
 *     {@code warm_pool.tiers}, each tier's own delay replaces it.
 * @param assignmentTimeout a worker that takes no tasks this long after its launch or resume is
 *     terminated; the default and maximum leave 5 s of the two minutes for the termination
 * @param stopTimeout how long an agent waits after SIGTERM for its workers to be replaced. The
 *     default covers a failed launch and its successor.
 */
public record AgentConfig(
    Optional<String> id,
    Optional<Integer> slots,
    Duration coldStartDelay,
    Duration resumeDelay,
    Duration assignmentTimeout,
    Duration stopTimeout) {
  private static final Duration MAX_ASSIGNMENT_TIMEOUT = Duration.ofSeconds(115);
  private static final int MAX_SLOTS = 4096;
  public static final AgentConfig DEFAULTS =
      new AgentConfig(
          Optional.empty(),
          Optional.empty(),
          Duration.ZERO,
          Duration.ZERO,
          MAX_ASSIGNMENT_TIMEOUT,
          Duration.ofMinutes(5));

  public AgentConfig {
    require(
        id.map(name -> name.matches("\\w[\\w.-]{0,63}")).orElse(true),
        "id",
        "must be 1 to 64 letters, digits, '.', '_' or '-', and not start with '.' or '-'");
    require(
        slots.map(count -> count >= 1 && count <= MAX_SLOTS).orElse(true),
        "slots",
        "must be between 1 and " + MAX_SLOTS);
    ConfigChecks.requirePositive(assignmentTimeout, "assignment_timeout");
    require(
        assignmentTimeout.compareTo(MAX_ASSIGNMENT_TIMEOUT) <= 0,
        "assignment_timeout",
        "must be at most 115s, because of the two-minute rule");
    require(
        coldStartDelay.compareTo(assignmentTimeout) < 0,
        "cold_start_delay",
        "must be shorter than assignment_timeout, because of the two-minute rule");
    require(
        resumeDelay.compareTo(assignmentTimeout) < 0,
        "resume_delay",
        "must be shorter than assignment_timeout, because of the two-minute rule");
  }

  /** Refuses an expected launch or resume delay at which agents would terminate every worker. */
  static void requireAssignableDelay(Duration delay, String key) {
    require(
        !delay.isNegative() && delay.compareTo(MAX_ASSIGNMENT_TIMEOUT) <= 0,
        key,
        "must be between 0s and 115s: under the two-minute rule, a worker that takes no tasks within 115s is terminated");
  }

  public int getSlotCount() {
    return slots.orElseGet(Runtime.getRuntime()::availableProcessors);
  }
}
