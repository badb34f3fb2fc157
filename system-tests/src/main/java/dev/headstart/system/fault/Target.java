package dev.headstart.system.fault;

/** What a {@link Window} must show besides the promises, which always apply. */
enum Target {
  /** Only the promises. */
  SAFETY,
  /** 99% of offered messages are on time, and no shard stalls for 1 s. */
  CONTRACT,
  /** The contract, with no stall of 250 ms. */
  HANDOFF,
  /** No message is late or refused. */
  NO_HARM,
  /** The contract, and a new controller reports the alert within 2 s. */
  TAKEOVER,
  /** 99% of acknowledged messages are on time, and no shard stalls for the 2 s deadline. */
  ACKNOWLEDGED,
  /** 95% of the ceiling is admitted and on time, and the rest is refused. */
  OVERLOAD,
  /** Batches are refused with the reason "disk". */
  DISK_REFUSAL,
  /** No broker is ready and no batch is acknowledged, because no safe majority exists. */
  UNAVAILABLE;

  private static final double ON_TIME_SHARE = 0.99;

  boolean isMet(WindowFigures figures, double ceiling) {
    return switch (this) {
      case SAFETY -> true;
      case CONTRACT -> figures.offeredOnTimeShare() >= ON_TIME_SHARE && figures.stallMs() < 1000;
      case HANDOFF -> CONTRACT.isMet(figures, ceiling) && figures.stallMs() < 250;
      case NO_HARM -> figures.offeredOnTimeShare() >= 1 && figures.refusedByReason().isEmpty();
      case TAKEOVER ->
          CONTRACT.isMet(figures, ceiling)
              && figures.takeoverMs().filter(delayMs -> delayMs <= 2000).isPresent();
      case ACKNOWLEDGED ->
          figures.acknowledgedOnTimeShare() >= ON_TIME_SHARE && figures.stallMs() < 2000;
      case OVERLOAD ->
          ACKNOWLEDGED.isMet(figures, ceiling)
              && figures.onTimeRate() >= 0.95 * ceiling
              && figures.refusedByReason().containsKey("ceiling");
      case DISK_REFUSAL -> figures.refusedByReason().containsKey("disk");
      case UNAVAILABLE -> !figures.available();
    };
  }
}
