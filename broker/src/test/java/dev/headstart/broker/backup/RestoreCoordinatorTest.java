package dev.headstart.broker.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.broker.cluster.topology.BackupLanes;
import dev.headstart.broker.cluster.topology.RestoreState;
import dev.headstart.broker.cluster.topology.RestoreState.Phase;
import dev.headstart.broker.cluster.topology.Site;
import dev.headstart.broker.cluster.topology.TestSites;
import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.broker.control.SavedSettings;
import dev.headstart.broker.control.state.ControlState;
import dev.headstart.broker.rpc.RpcMethod;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.version.ClusterVersion;
import dev.headstart.core.version.VersionRange;
import dev.headstart.replication.GroupId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestoreCoordinatorTest {
  private static final UUID BACKUP_ID = new UUID(1, 2);
  private static final RestoreState LOADING =
      new RestoreState(
          2, Phase.LOADING, 2, BACKUP_ID.toString(), "source", false, BackupLanes.NONE);

  /** Every replica has the backup, and another broker finishes after some reads of the topology. */
  private static final class FinishingCluster implements RestoreCalls {
    private int remainingReadCount;

    FinishingCluster(int loadingReadCount) {
      remainingReadCount = loadingReadCount;
    }

    @Override
    public Topology getTopology() {
      return new Topology(
          "target",
          List.of(),
          TestSites.placeGroups(Map.of(0, "a", 1, "b", 2, "c"), LOADING.shardCount(), 0),
          List.of(),
          List.of(),
          remainingReadCount-- > 0 ? LOADING : LOADING.enterPhase(Phase.SERVING),
          false,
          ClusterVersion.of(VersionRange.FIRST_ROLLING_VERSION));
    }

    @Override
    public List<GroupId> listDataGroups() {
      return List.of(GroupId.ofShard(0), GroupId.ofShard(1));
    }

    @Override
    public int getLeaderId(GroupId group) {
      return 0;
    }

    @Override
    public Optional<Site> findSite(int brokerId) {
      return Optional.empty();
    }

    @Override
    public CompletableFuture<Boolean> changeRestore(RestoreState expected, Topology changed) {
      remainingReadCount = 0;
      return completedFuture(true);
    }

    @Override
    public <Q, R> CompletableFuture<R> callBroker(int brokerId, RpcMethod<Q, R> method, Q request) {
      throw new AssertionError("unexpected call of " + method);
    }

    @Override
    @SuppressWarnings("unchecked")
    public <Q, R> CompletableFuture<List<R>> callReplicas(
        GroupId group, RpcMethod<Q, R> method, Q request) {
      assertThat(method).isSameAs(BackupMethods.READ_PROGRESS);
      return completedFuture(List.of((R) BackupMethods.Progress.INSTALLED));
    }

    @Override
    public <Q, R> CompletableFuture<List<R>> callAllBrokers(RpcMethod<Q, R> method, Q request) {
      return completedFuture(List.of());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void finishesOnRetryIfAnotherBrokerFinishesBetweenTwoReadsOfThePhase(int loadingReadCount) {
    RestoreCoordinator coordinator = createCoordinator(loadingReadCount);

    assertThatThrownBy(() -> coordinator.finishRestore(BACKUP_ID).join())
        .hasRootCauseMessage("the brokers are resuming");
    assertThat(coordinator.finishRestore(BACKUP_ID)).isCompleted();
  }

  @Test
  void refusesABackupOfAVersionThatTheClusterHasNotFinalized() {
    RestorePlan plan =
        new RestorePlan(
            "source",
            VersionRange.getSupported().max(),
            2,
            BackupLanes.NONE,
            new SavedSettings(ControlState.INITIAL.settings(), 0, 0));

    assertThatThrownBy(() -> createCoordinator(0).beginRestore(BACKUP_ID, plan))
        .hasMessageEndingWith("Run 'headstart upgrade finalize' first");
  }

  @Test
  void tellsAConcurrentCommandThatItsBackupIsRestored() {
    RestoreCoordinator coordinator = createCoordinator(0);

    assertThatThrownBy(() -> coordinator.requireLoading(BACKUP_ID))
        .hasMessage("another command has completed the restore of this backup");
    assertThatThrownBy(() -> coordinator.requireLoading(new UUID(3, 4)))
        .hasMessageContaining("is not being restored");
  }

  private static RestoreCoordinator createCoordinator(int loadingReadCount) {
    return new RestoreCoordinator(
        new FinishingCluster(loadingReadCount),
        HeadstartConfig.DEFAULTS,
        (settings, resetsOthers) -> completedFuture(true),
        lossId -> CompletableFuture.allOf());
  }
}
