package dev.headstart.cli;

import dev.headstart.core.config.HeadstartConfig;
import java.util.Locale;

/**
 * The cores that each broker needs at the ceiling, from the costs in docs/benchmarks.md. Any broker
 * can become the leader of the hot shard, so all get the size of the busiest.
 *
 * @param busyCores what the busiest broker's JVM uses at the ceiling
 * @param exceedsOneLeader whether one hot key at the ceiling needs lanes, which the cluster lacks
 */
record BrokerSizing(int brokerCount, double busyCores, boolean exceedsOneLeader) {
  private static final double FIXED_CORES = 0.5;
  private static final double LEADER_MICROS_PER_MESSAGE = 1;
  private static final double MAX_LEADER_RATE = 2_000_000;

  private static final double FIXED_CORES_WITH_LANES = 1;
  private static final double LEADER_MICROS_PER_MESSAGE_WITH_LANES = 0.1;

  /** Ingress, three copies in a lane, and dispatch, which the lanes divide among the brokers. */
  private static final double SHARED_MICROS_PER_MESSAGE = 2;

  /** For the kernel's networking, the JIT compiler, and the catch-up after a failover. */
  private static final double HEADROOM_FACTOR = 3;

  static BrokerSizing compute(HeadstartConfig config) {
    double ceiling = config.admission().ceiling().perSecond();
    int brokerCount = config.cluster().brokers().size();
    int laneCount = Math.min(brokerCount, config.cluster().getLaneCount(brokerCount));
    double leaderCores = LEADER_MICROS_PER_MESSAGE * ceiling / 1e6;
    if (laneCount == 0) {
      return new BrokerSizing(brokerCount, FIXED_CORES + leaderCores, ceiling > MAX_LEADER_RATE);
    }
    double micros = LEADER_MICROS_PER_MESSAGE_WITH_LANES + SHARED_MICROS_PER_MESSAGE / laneCount;
    return new BrokerSizing(brokerCount, FIXED_CORES_WITH_LANES + micros * ceiling / 1e6, false);
  }

  /** Returns an even number, as machines have. */
  int getCoresPerBroker() {
    return 2 * (int) Math.ceil(HEADROOM_FACTOR * busyCores / 2);
  }

  /** {@code billedCores} is {@code prices.broker_cores}. */
  String describeSize(double billedCores) {
    int totalCores = brokerCount * getCoresPerBroker();
    StringBuilder text =
        new StringBuilder(
            String.format(
                Locale.ROOT,
                "Cores on each broker: %d, of which the busiest uses about %.1f at the ceiling",
                getCoresPerBroker(),
                busyCores));
    if (totalCores != billedCores) {
      text.append(
          String.format(
              Locale.ROOT,
              "%n  The costs assume %.0f cores for all brokers. With this size, set prices.broker_cores to %d.",
              billedCores,
              totalCores));
    }
    if (exceedsOneLeader) {
      text.append(
          String.format(
              Locale.ROOT,
              "%n  One key cannot exceed about %,.0f messages/s without lanes. Use six or more brokers, with lanes.",
              MAX_LEADER_RATE));
    }
    return text.toString();
  }
}
