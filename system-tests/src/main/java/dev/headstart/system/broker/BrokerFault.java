package dev.headstart.system.broker;

/** What happens to the hot shard's leader during a replay. Each fault also ends itself. */
public enum BrokerFault {
  NONE(8),
  /** SIGKILL, and a restart 5 s later. */
  CRASH(20),
  /** SIGSTOP for 15 s. */
  PAUSE(28),
  /** SIGSTOP for 90 s. */
  LONG_PAUSE(110),
  /** SIGKILL, and a restart without its data directory. */
  EMPTY_DISK(20),
  /** Every write to a file fails for 5 s. Needs prlimit from util-linux. */
  FULL_DISK(18),
  /** The process runs for 25 ms in every 100, for 20 s. */
  SLOW_CPU(32),
  /** Every sync takes 500 ms, for 20 s. Needs {@code bin/slow-syncs}. */
  SLOW_SYNCS(32),
  /** SIGKILL and a restart of all brokers at once. */
  CRASH_ALL(15),
  /** SIGTERM and a restart of each broker in turn. */
  ROLLING_RESTART(30),
  /** A forced move to a follower. */
  MOVE_LEADER(8),
  /** A forced move to a broker without a replica. Needs four brokers. */
  MOVE_SHARD(15);

  private final int replaySeconds;

  BrokerFault(int replaySeconds) {
    this.replaySeconds = replaySeconds;
  }

  /** Returns a replay length that covers the fault and the broker's return. */
  int getReplaySeconds() {
    return replaySeconds;
  }
}
