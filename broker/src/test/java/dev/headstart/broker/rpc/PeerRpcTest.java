package dev.headstart.broker.rpc;

import static dev.headstart.broker.http.TestServer.waitUntil;
import static dev.headstart.broker.rpc.RpcFixtures.joinCluster;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.SecurityConfig;
import dev.headstart.core.net.Connection;
import dev.headstart.core.net.ErrorCode;
import dev.headstart.core.net.Handshake;
import dev.headstart.core.net.Incarnation;
import dev.headstart.core.net.MessageHandlers;
import dev.headstart.core.net.PeerIdentity;
import dev.headstart.core.net.RemoteException;
import dev.headstart.core.net.TrafficClass;
import dev.headstart.core.net.Transport;
import dev.headstart.core.version.ClusterVersion;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.NotLeaderException;
import dev.headstart.replication.ReplicaMessage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class PeerRpcTest {
  private static final String CLUSTER_ID = "cluster";
  private static final HeadstartConfig CONFIG =
      HeadstartConfig.DEFAULTS.with("cluster.single_machine", "false");
  private static final Duration TIMEOUT = Duration.ofSeconds(50);
  private static final RpcMethod<String, String> ECHO =
      RpcMethod.ofJson(1, "echo", TrafficClass.HEARTBEAT, String.class, String.class);
  private static final RpcMethod<String, String> DEFERRED =
      RpcMethod.ofJson(2, "deferred", TrafficClass.HEARTBEAT, String.class, String.class);
  private static final RpcMethod<String, String> BULK =
      RpcMethod.ofJson(3, "bulk", TrafficClass.SHARD_LOG, String.class, String.class);
  private static final RpcMethod<String, PeerIdentity> GET_SENDER =
      RpcMethod.ofJson(4, "get sender", TrafficClass.HEARTBEAT, String.class, PeerIdentity.class)
          .withScope(PeerScope.ANY_BROKER);

  @AutoClose PeerRpc caller = RpcFixtures.startRpc(CONFIG, 0);
  @AutoClose final PeerRpc server = RpcFixtures.startRpc(CONFIG, 1);
  @AutoClose final Transport transport = Transport.createForBroker(SecurityConfig.DEFAULTS, 1);
  private final BlockingQueue<CompletableFuture<String>> deferred = new LinkedBlockingQueue<>();

  @BeforeEach
  void connectBrokers() throws InterruptedException {
    server.registerHandler(ECHO, (sender, text) -> completedFuture(text));
    server.registerHandler(GET_SENDER, (sender, text) -> completedFuture(sender));
    server.registerHandler(
        DEFERRED,
        (sender, text) -> {
          CompletableFuture<String> response = new CompletableFuture<>();
          deferred.add(response);
          return response;
        });
    joinCluster(server, CLUSTER_ID);
    joinCluster(caller, CLUSTER_ID, server);
    waitUntilAnswered(ECHO);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 1", "1, 0", "1, 1"})
  void supersededIncarnationIsFencedOnItsOpenConnection(int informedId, int supersededId)
      throws InterruptedException {
    CompletableFuture<String> inFlight = callServer(DEFERRED);
    CompletableFuture<String> response = deferred.take();

    PeerRpc informed = informedId == 0 ? caller : server;
    PeerMembership previous = informed.getMembership();
    informed.updateMembership(
        new PeerMembership(
            CLUSTER_ID,
            previous.ownIncarnation(),
            List.of(new Incarnation(supersededId, 1, 7)),
            previous.brokers()));
    response.complete("saved");

    assertErrorCode(inFlight, ErrorCode.FENCED);
    assertErrorCode(callServer(DEFERRED), ErrorCode.FENCED);
    assertThat(deferred).isEmpty();
    assertThat(callServer(GET_SENDER).join().getBrokerId()).isZero();
  }

  @Test
  void newIncarnationIsAcceptedOnceThePeerKnowsIt() throws InterruptedException {
    Incarnation claim = new Incarnation(0, 1, 7);
    caller.updateMembership(
        new PeerMembership(CLUSTER_ID, claim, List.of(claim), List.of(server.getAddress())));
    waitUntilAnswered(GET_SENDER);
    assertThat(callServer(GET_SENDER).join().incarnation()).isEqualTo(claim);
    assertErrorCode(callServer(ECHO), ErrorCode.FENCED);

    server.updateMembership(
        new PeerMembership(CLUSTER_ID, Incarnation.createUnclaimed(1), List.of(claim), List.of()));

    assertThat(callServer(ECHO).join()).isEqualTo("text");
  }

  @Test
  void brokerWithoutAClusterServesOnlyDiscoveryAndNothingAfterJoiningAnother()
      throws InterruptedException {
    joinCluster(server, "");
    waitUntil(() -> !isSuccessful(callServer(ECHO)));
    waitUntilAnswered(GET_SENDER);
    assertErrorCode(callServer(ECHO), ErrorCode.FENCED);

    joinCluster(server, "other");

    waitUntil(() -> !isSuccessful(callServer(GET_SENDER)));
    Connection connection = connectToServer();
    assertErrorCode(
        Handshake.createOffer(caller.getIdentity()).sendOffer(connection),
        ErrorCode.FOREIGN_CLUSTER);
    assertErrorCode(connection.request(GET_SENDER.type(), new byte[0], TIMEOUT), ErrorCode.FENCED);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void machineIdHasTheHostNameOnlyInAClusterOfAnEarlierRelease() throws IOException {
    String bootId = Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
    assertThat(caller.getMachineId()).isEqualTo(bootId);

    caller.updateMembership(
        new PeerMembership(
            CLUSTER_ID,
            Incarnation.createUnclaimed(0),
            List.of(),
            List.of(),
            true,
            ClusterVersion.UNKNOWN,
            Set.of()));
    assertThat(caller.getMachineId()).endsWith("/" + bootId);
    assertThat(MachineIds.removeHostName(caller.getMachineId())).isEqualTo(bootId);
  }

  @Test
  void brokersOnOneMachineExchangeNoRaftMessage() {
    assertThat(caller.getMachineId()).isEqualTo(server.getMachineId());
    new RpcReplicaTransport(server)
        .registerHandler(ReplicaMessage.HEARTBEAT, payload -> completedFuture(payload));

    assertThatThrownBy(
            new RpcReplicaTransport(caller)
                    .request(1, ReplicaMessage.HEARTBEAT, new byte[0], TIMEOUT)
                ::join)
        .hasMessageContaining("both run on machine");
  }

  @Test
  void handshakeChoosesTheHighestCommonVersion() {
    assertThat(createOffer(1, 900).sendOffer(connectToServer()).join().maxVersion())
        .isEqualTo(Handshake.createOffer(PeerIdentity.NON_BROKER).maxVersion());
    assertErrorCode(
        createOffer(899, 900).sendOffer(connectToServer()), ErrorCode.UNSUPPORTED_VERSION);
  }

  @Test
  void handshakeRefusesANodeOfAReleaseUpTo04() {
    assertErrorCode(createOffer(1, 2).sendOffer(connectToServer()), ErrorCode.UNSUPPORTED_VERSION);
  }

  @Test
  void failuresKeepTheirKindAndLeaveTheConnectionOpen() throws InterruptedException {
    CompletableFuture<String> notLeader = callServer(DEFERRED);
    deferred.take().completeExceptionally(new NotLeaderException(GroupId.CONTROL));
    assertErrorCode(notLeader, ErrorCode.NOT_LEADER);

    CompletableFuture<String> invalid = callServer(DEFERRED);
    deferred.take().completeExceptionally(new InvalidInputException("no shard 9"));
    assertThatThrownBy(invalid::join).hasCause(new InvalidInputException("no shard 9"));

    assertErrorCode(
        callServer(RpcMethod.ofJson(9, "new", TrafficClass.HEARTBEAT, String.class, String.class)),
        ErrorCode.UNKNOWN_MESSAGE);
    assertThat(callServer(ECHO).join()).isEqualTo("text");
  }

  @Test
  void bulkRequestsUseFourConnectionsAndHeartbeatsFourOthers() throws InterruptedException {
    MessageHandlers handlers = new MessageHandlers();
    Set<Connection> bulkConnections = ConcurrentHashMap.newKeySet();
    Set<Connection> heartbeatConnections = ConcurrentHashMap.newKeySet();
    handlers.onMessage(BULK.type(), (connection, payload) -> bulkConnections.add(connection));
    handlers.onMessage(ECHO.type(), (connection, payload) -> heartbeatConnections.add(connection));
    replaceServer(1, handlers);

    waitUntil(
        () -> {
          caller.send(1, BULK, "");
          caller.send(1, ECHO, "");
          return bulkConnections.size() == 4 && heartbeatConnections.size() == 4;
        });

    assertThat(heartbeatConnections).doesNotContainAnyElementsOf(bulkConnections);
  }

  @Test
  void connectionsToASilentPeerAreReplaced() throws InterruptedException {
    MessageHandlers handlers = new MessageHandlers();
    handlers.onRequest(ECHO.type(), (connection, payload) -> new CompletableFuture<>());
    Connection first = replaceServer(1, handlers).take();

    waitUntil(
        () -> {
          var unused = caller.call(1, ECHO, "", Duration.ofMillis(10));
          return !first.isOpen();
        });
  }

  @Test
  void connectionToAnotherBrokerIdIsClosed() throws InterruptedException {
    Connection first = replaceServer(2, new MessageHandlers()).take();

    waitUntil(() -> !first.isOpen());
  }

  @Test
  void replacesOnlyThePeerWhoseAddressChangedAndOpensNoneAfterClose() {
    PeerIdentity identity = caller.getIdentity();
    BrokerAddress unchanged = server.getAddress();
    RpcPort port =
        new RpcPort(SecurityConfig.DEFAULTS, identity, true, peer -> unchanged.getRaftPort());
    try (port) {
      port.updatePeers(identity, List.of(unchanged, new BrokerAddress(2, unchanged.host(), 1)));
      PeerEndpoint endpoint = port.findEndpoint(1);
      BrokerAddress moved = new BrokerAddress(2, unchanged.host(), 2);

      port.updatePeers(identity, List.of(unchanged, moved));

      assertThat(port.findEndpoint(1)).isNotNull().isSameAs(endpoint);
      assertThat(port.findEndpoint(2).getTarget().broker()).isEqualTo(moved);
    }
    port.updatePeers(identity, List.of(unchanged));
    assertThat(port.findEndpoint(1)).isNull();
  }

  /** Makes broker 1's Raft port a listener with {@code handlers}, and returns its connections. */
  private BlockingQueue<Connection> replaceServer(int reportedId, MessageHandlers handlers) {
    BlockingQueue<Connection> connections = new LinkedBlockingQueue<>();
    PeerIdentity identity =
        new PeerIdentity(CLUSTER_ID, Incarnation.createUnclaimed(reportedId), "");
    handlers.onRequest(
        Handshake.TYPE,
        (connection, payload) -> {
          connections.add(connection);
          return completedFuture(Handshake.createOffer(identity).encode());
        });
    int raftPort = transport.listen("127.0.0.1", 0, handlers).getPort();
    caller.close();
    caller =
        new PeerRpc(
            CONFIG, caller.getAddress(), broker -> raftPort, BrokerAddress::getInternalPort);
    joinCluster(caller, CLUSTER_ID, server);
    return connections;
  }

  private Connection connectToServer() {
    BrokerAddress address = server.getAddress();
    return transport.connect(address.host(), address.getRaftPort(), new MessageHandlers()).join();
  }

  private Handshake createOffer(int minVersion, int maxVersion) {
    return new Handshake(minVersion, maxVersion, caller.getIdentity(), ClusterVersion.UNKNOWN);
  }

  private <R> CompletableFuture<R> callServer(RpcMethod<String, R> method) {
    return caller.call(1, method, "text", TIMEOUT);
  }

  private void waitUntilAnswered(RpcMethod<String, ?> method) throws InterruptedException {
    waitUntil(() -> isSuccessful(callServer(method)));
  }

  private static boolean isSuccessful(CompletableFuture<?> call) {
    return call.handle((response, failure) -> failure == null).join();
  }

  private static void assertErrorCode(CompletableFuture<?> call, ErrorCode expected) {
    assertThatThrownBy(call::join)
        .cause()
        .isInstanceOfSatisfying(
            RemoteException.class, error -> assertThat(error.getCode()).isEqualTo(expected));
  }
}
