package dev.headstart.broker.cluster.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.replication.GroupId;
import dev.headstart.replication.LogState;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PollScheduleTest {
  private static final int TICK_COUNT = 30;

  @Test
  void threeBrokersPollAtEveryTick() {
    assertThat(countPolls(new ViewBuilder(3, 1))).containsExactly(30, 30);
  }

  @Test
  void aLargerClusterPollsOnlySteadyPeersLessOften() {
    ViewBuilder cluster = new ViewBuilder(5, 1);
    LogState log = cluster.brokers.get(1).replicas.get(GroupId.CONTROL).log();
    cluster.setReplica(1, GroupId.CONTROL, log, false, "it is catching up");
    cluster.brokers.get(2).silenceNs = 2 * PeerState.MAX_AGE_NS;
    cluster.brokers.get(3).leadershipVeto = "it is stopping";

    assertThat(countPolls(cluster)).containsExactly(30, 30, 30, 10);
  }

  @Test
  void aBrokerThatIsNotSteadyPollsEveryPeerAtEveryTick() {
    ViewBuilder cluster = new ViewBuilder(5, 1);
    cluster.brokers.get(0).leadershipVeto = "it is stopping";

    assertThat(countPolls(cluster)).containsExactly(30, 30, 30, 30);
  }

  /** Returns how often broker 0 polls each other one. */
  private static List<Integer> countPolls(ViewBuilder cluster) {
    ClusterView view = cluster.buildView(0);
    return IntStream.range(1, cluster.brokers.size())
        .mapToObj(
            brokerId -> {
              PollSchedule schedule = new PollSchedule();
              int pollCount = 0;
              for (int tick = 0; tick < TICK_COUNT; tick++) {
                schedule.advanceTick();
                pollCount += schedule.isPollDue(view, brokerId) ? 1 : 0;
              }
              return pollCount;
            })
        .toList();
  }
}
