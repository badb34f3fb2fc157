package dev.headstart.replication.ratis;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.headstart.core.Json;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.ReplicaMessage;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts an election as soon as a majority of the voters suspects the leader: its connections have
 * closed, or it has been silent for 1.5 election timeouts.
 *
 * <p>The followers exchange their last entries, and only the best one campaigns, so no random delay
 * is needed against a split vote. The election itself is Ratis's, through the rejoin guard, so
 * safety does not depend on this class. Ratis's slower timers cover every case that it leaves out,
 * such as a change of voters. Thread-safe.
 */
final class LeaderFailureDetector implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderFailureDetector.class);

  /** Says that {@code brokerId} suspects the leader of the term of {@code lastEntry}. */
  record Suspicion(GroupId group, int brokerId, EntryPosition lastEntry, boolean isFit) {
    /** The greatest follower campaigns. Ties alternate from group to group. */
    static final Comparator<Suspicion> ORDER =
        Comparator.comparing(Suspicion::lastEntry)
            .thenComparing(Suspicion::isFit)
            .thenComparing(own -> own.group.index() % 2 == 0 ? own.brokerId : -own.brokerId);
  }

  static {
    // The first encoding of a type takes tens of milliseconds on a busy broker.
    Json.decode(
        Json.encode(new Suspicion(GroupId.CONTROL, 0, EntryPosition.NONE, true)), Suspicion.class);
  }

  private record Contact(int leaderId, long term, long suspectAtNs) {}

  private final RaftNodeContext context;
  private final RaftServer.Division division;
  private final OutboundRpc outboundRpc;

  /** The thread of the appends, so a suspicion covers every entry that has arrived. */
  private final SerialExecutor executor;

  private final long silenceTimeoutNs;
  private final long retryIntervalNs;
  private final Runnable removeDisconnectListener;

  /**
   * The other followers' suspicions of {@link #sharedContact}. Both are confined to the executor.
   */
  private final Map<Integer, Suspicion> remoteSuspicions = new HashMap<>();

  private @Nullable Contact sharedContact;
  private @Nullable Contact contact;
  private @Nullable Future<?> nextCheck;
  private boolean isClosed;

  LeaderFailureDetector(
      RaftNodeContext context,
      RaftServer.Division division,
      OutboundRpc outboundRpc,
      SerialExecutor executor) {
    this.context = context;
    this.division = division;
    this.outboundRpc = outboundRpc;
    this.executor = executor;
    silenceTimeoutNs = 3 * context.getElectionTimeoutNs() / 2;
    retryIntervalNs = context.getElectionTimeoutNs() / 3;
    removeDisconnectListener = context.transport().addDisconnectListener(this::recordDisconnect);
  }

  /** Records the arrival of an append or a heartbeat. */
  synchronized void recordContact(int leaderId, long term) {
    if (contact == null || term >= contact.term()) {
      contact = new Contact(leaderId, term, System.nanoTime() + silenceTimeoutNs);
      if (nextCheck == null) {
        scheduleCheck(silenceTimeoutNs);
      }
    }
  }

  /** Returns this replica's own suspicion in JSON, or no bytes if it has none. */
  CompletableFuture<byte[]> handleSuspicion(Suspicion remote) {
    return executor.submit(
        () -> {
          Suspicion own = campaignIfPreferred(remote);
          return own == null ? new byte[0] : Json.encode(own);
        });
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    removeDisconnectListener.run();
  }

  private synchronized void recordDisconnect(int brokerId) {
    if (contact != null && contact.leaderId() == brokerId) {
      contact = new Contact(brokerId, contact.term(), System.nanoTime());
      scheduleCheck(0);
    }
  }

  private synchronized void scheduleCheck(long delayNs) {
    if (nextCheck != null) {
      nextCheck.cancel(false);
    }
    if (!isClosed) {
      long dueAtNs = System.nanoTime() + delayNs;
      nextCheck = context.timer().schedule(() -> checkLeader(dueAtNs), delayNs, NANOSECONDS);
    }
  }

  private synchronized void checkLeader(long dueAtNs) {
    nextCheck = null;
    if (contact == null || contact.term() < division.getInfo().getCurrentTerm()) {
      return;
    }
    long nowNs = System.nanoTime();
    long remainingNs = contact.suspectAtNs() - nowNs;
    // After a pause of this process, the leader's messages may be waiting in the sockets.
    if (remainingNs <= 0 && nowNs - dueAtNs < retryIntervalNs) {
      var unused = executor.submit(this::sendSuspicion);
    }
    scheduleCheck(remainingNs > 0 ? remainingNs : retryIntervalNs);
  }

  private boolean sendSuspicion() {
    Contact suspected = findSuspectedLeader();
    if (suspected == null) {
      return false;
    }
    byte[] payload = Json.encode(createSuspicion());
    for (int peerId : listOtherFollowers(suspected)) {
      var unused =
          context
              .transport()
              .request(
                  peerId,
                  ReplicaMessage.SUSPECT_LEADER,
                  payload,
                  context.config().electionTimeout().multipliedBy(4))
              .thenAccept(this::handleReply);
    }
    return true;
  }

  private void handleReply(byte[] reply) {
    if (reply.length > 0) {
      var unused = handleSuspicion(Json.decode(reply, Suspicion.class));
    }
  }

  /** Returns this replica's suspicion, or null if it does not share {@code remote}. */
  private @Nullable Suspicion campaignIfPreferred(Suspicion remote) throws IOException {
    Contact suspected = findSuspectedLeader();
    if (suspected == null || !listOtherFollowers(suspected).contains(remote.brokerId())) {
      return null;
    }
    Suspicion own = createSuspicion();
    if (own.lastEntry().term() != suspected.term()
        || remote.lastEntry().term() != suspected.term()
        || !context.guard().hasRejoined()) {
      return null;
    }
    if (!suspected.equals(sharedContact)) {
      sharedContact = suspected;
      remoteSuspicions.clear();
    }
    remoteSuspicions.put(remote.brokerId(), remote);
    if (hasEnoughSuspicions(suspected)
        && remoteSuspicions.values().stream()
            .allMatch(other -> Suspicion.ORDER.compare(own, other) > 0)
        && outboundRpc.mayCampaign()) {
      startElection(suspected.leaderId(), own.lastEntry());
      return null;
    }
    return own;
  }

  /**
   * Of five voters, a second may have failed. It gets one retry interval, since it may be the best.
   */
  private boolean hasEnoughSuspicions(Contact suspected) {
    int otherCount = listOtherFollowers(suspected).size();
    return remoteSuspicions.size() >= otherCount
        || (2 * remoteSuspicions.size() > otherCount
            && System.nanoTime() - suspected.suspectAtNs() >= retryIntervalNs);
  }

  /** Ratis refuses this request once the term has changed. */
  private void startElection(int leaderId, EntryPosition lastEntry) throws IOException {
    StartLeaderElectionRequestProto request =
        StartLeaderElectionRequestProto.newBuilder()
            .setServerRequest(
                RaftRpcRequestProto.newBuilder()
                    .setRequestorId(RatisTypes.toPeerId(leaderId).toByteString())
                    .setReplyId(division.getId().toByteString())
                    .setRaftGroupId(
                        ProtoUtils.toRaftGroupIdProtoBuilder(division.getMemberId().getGroupId())))
            .setLeaderLastEntry(TermIndex.valueOf(lastEntry.term(), lastEntry.index()).toProto())
            .build();
    if (division.getRaftServer().startLeaderElection(request).getServerReply().getSuccess()) {
      LOG.info(
          "Broker {} starts an election in {}: most voters have lost broker {}",
          context.brokerId(),
          context.group(),
          leaderId);
    }
  }

  private synchronized @Nullable Contact findSuspectedLeader() {
    return contact != null
            && System.nanoTime() - contact.suspectAtNs() >= 0
            && contact.term() == division.getInfo().getCurrentTerm()
        ? contact
        : null;
  }

  private Suspicion createSuspicion() {
    return new Suspicion(
        context.group(),
        context.brokerId(),
        RatisTypes.toPosition(division.getRaftLog().getLastEntryTermIndex()),
        outboundRpc.mayCampaign() && context.isFitToLead().test(context.brokerId()));
  }

  /** Empty during a change of voters, and if this replica does not vote. */
  private List<Integer> listOtherFollowers(Contact leader) {
    RaftConfiguration configuration = division.getRaftConf();
    List<Integer> voterIds = RatisTypes.toBrokerIds(configuration.getCurrentPeers());
    return configuration.getPreviousPeers().isEmpty() && voterIds.contains(context.brokerId())
        ? voterIds.stream()
            .filter(id -> id != context.brokerId() && id != leader.leaderId())
            .toList()
        : List.of();
  }
}
