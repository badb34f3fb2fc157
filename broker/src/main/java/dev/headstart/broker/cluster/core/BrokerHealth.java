package dev.headstart.broker.cluster.core;

import dev.headstart.replication.GroupId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a broker has measured about itself, apart from its replicas.
 *
 * @param diskStateAgeMs how long {@code disk} has had its present value
 * @param leadershipVeto why the broker must lead nothing; null if it may lead
 * @param slow whether it has recently resigned because it was slower than its followers
 * @param starvedPercent the share of the last second in which it was denied the CPU
 * @param reachableCounts for each kind of group, how many of the nodes that its leader works with
 *     the broker reaches: workers for a shard or lane, agents for the control group
 * @param highestEpoch the highest controller epoch that the broker or its agents have seen
 * @param silentPortIds the peers whose internal port does not answer the broker
 * @param lostDataDirectories the abandoned replicas that hold entries which their groups have lost
 */
public record BrokerHealth(
    DiskState disk,
    long diskStateAgeMs,
    @Nullable String leadershipVeto,
    boolean slow,
    int starvedPercent,
    Map<GroupId.Kind, Integer> reachableCounts,
    long highestEpoch,
    boolean burstExpected,
    Set<Integer> silentPortIds,
    List<String> lostDataDirectories) {
  private static final int MIN_STARVED_PERCENT = 40;
  private static final int MIN_STARVATION_RATIO = 4;

  /** The state of the data directory's file system. */
  public enum DiskState {
    WRITABLE,
    /** Writable, with less than {@code storage.min_free_disk} free. */
    FULL,
    FAILED
  }

  /** Returns why the broker is unfit to lead any group. */
  Optional<String> findIneligibilityReason() {
    return switch (disk) {
      case FAILED -> Optional.of("its disk has failed");
      case FULL -> Optional.of("it has less free disk space than storage.min_free_disk");
      case WRITABLE -> Optional.ofNullable(leadershipVeto);
    };
  }

  /**
   * Returns why the broker is less fit than {@code other} to lead a group of {@code kind}. The
   * relation is a strict partial order, so hand-overs that follow it end. The factor of two keeps
   * ordinary differences from moving anything.
   */
  Optional<String> findHandoverReason(GroupId.Kind kind, BrokerHealth other) {
    if (other.findIneligibilityReason().isPresent()) {
      return Optional.empty();
    }
    int ownCount = reachableCounts.getOrDefault(kind, 0);
    int otherCount = other.reachableCounts.getOrDefault(kind, 0);
    if (kind != GroupId.Kind.CONTROL
        && starvedPercent
            >= Math.max(MIN_STARVED_PERCENT, MIN_STARVATION_RATIO * other.starvedPercent)
        && 2L * otherCount >= ownCount) {
      return Optional.of("it was denied the CPU for " + starvedPercent + "% of the last second");
    }
    return 2L * ownCount < otherCount
        ? Optional.of(
            "it reaches %d of %d %s"
                .formatted(
                    ownCount, otherCount, kind == GroupId.Kind.CONTROL ? "agents" : "workers"))
        : findIneligibilityReason();
  }
}
