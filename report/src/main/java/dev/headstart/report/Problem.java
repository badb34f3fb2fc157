package dev.headstart.report;

import dev.headstart.core.control.Refusal;
import java.util.Optional;
import java.util.stream.Stream;

/** A recorded condition that can explain a window. Of equally frequent ones, the first is named. */
enum Problem {
  OUTAGE(Effect.UNOBSERVED, "The cluster could not take messages."),
  BLOCKED_PRODUCER(Effect.UNOBSERVED, "A producer waited for an acknowledgement."),
  SILENT_PRODUCER(
      Effect.UNOBSERVED,
      "A producer fell silent when a broker failed, and did not say how long it waited."),
  NEW_PRODUCER(
      Effect.UNOBSERVED,
      "A producer sent its first batch after a broker failed, and did not say how long it waited."),
  LOST_COUNTS(Effect.UNOBSERVED, "A broker failed before it stored its counts."),
  UNRECORDED_PRODUCERS(
      Effect.UNOBSERVED,
      "A broker failed, and that release did not record which producers waited."),
  UNNAMED_MATCHES(Effect.UNOBSERVED, "A broker refused or delayed too many matches to name them."),
  REFUSED_FOR_DISK(Effect.REFUSAL, "Ingress answered 429 with the reason \"disk\"."),
  REFUSED_FOR_CAPACITY(Effect.REFUSAL, "Ingress answered 429 with the reason \"capacity\"."),
  REFUSED_FOR_CEILING(Effect.REFUSAL, "Ingress answered 429 with the reason \"ceiling\"."),
  REFUSED_FOR_QUOTA(Effect.REFUSAL, "Ingress answered 429 with the reason \"quota\"."),
  NO_AGENT(Effect.NO_WORKERS, "No worker machine was connected."),
  NO_WORKER(Effect.NO_WORKERS, "No worker was running."),
  SCORERS_FAILING(Effect.NO_WORKERS, "Scorers were failing."),
  LAUNCHES_FAILING(Effect.FEW_WORKERS, "Workers failed to start."),
  RESERVE_RELEASED(
      Effect.FEW_WORKERS, "The reserve was released, because no match was live or scheduled."),
  RESERVE_INCOMPLETE(Effect.FEW_WORKERS, "The reserve was incomplete."),
  SHARD_UNAVAILABLE(Effect.SLOW_LOG, "A shard was unavailable."),
  BROKER_UNREACHABLE(Effect.SLOW_LOG, "A broker was unreachable."),
  BROKER_UNFIT(Effect.SLOW_LOG, "A broker was unfit to lead."),
  DISK_FULL(Effect.SLOW_LOG, "The brokers were short of disk space.");

  /** What a problem explains. */
  enum Effect {
    UNOBSERVED,
    REFUSAL,
    NO_WORKERS,
    FEW_WORKERS,
    SLOW_LOG
  }

  final Effect effect;
  final String description;

  Problem(Effect effect, String description) {
    this.effect = effect;
    this.description = description;
  }

  /** Returns the problem of a readiness reason, whose code is its name. */
  static Optional<Problem> findByCode(String code) {
    return Stream.of(values()).filter(problem -> problem.name().equalsIgnoreCase(code)).findAny();
  }

  static Problem ofRefusal(Refusal.Reason reason) {
    return switch (reason) {
      case CEILING -> REFUSED_FOR_CEILING;
      case CAPACITY -> REFUSED_FOR_CAPACITY;
      case QUOTA -> REFUSED_FOR_QUOTA;
      case DISK -> REFUSED_FOR_DISK;
    };
  }
}
