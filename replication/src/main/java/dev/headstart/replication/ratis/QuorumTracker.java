package dev.headstart.replication.ratis;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.leader.LogAppender;

/** Tracks which replicas have voted for this node or acknowledged its requests. Thread-safe. */
final class QuorumTracker {
  private record Contact(long term, long sentAtNs) {
    boolean isAfter(Contact other) {
      return term == other.term ? sentAtNs - other.sentAtNs > 0 : term > other.term;
    }
  }

  private record Waiter(
      long term,
      long sinceNs,
      RaftConfiguration configuration,
      CompletableFuture<Boolean> confirmed) {}

  private final int selfId;
  private final Set<LogAppender> appenders = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Contact> contacts = new ConcurrentHashMap<>();
  private final Map<Integer, Long> syncedTerms = new ConcurrentHashMap<>();
  private final Set<Waiter> waiters = ConcurrentHashMap.newKeySet();

  QuorumTracker(int selfId) {
    this.selfId = selfId;
  }

  void addAppender(LogAppender appender) {
    appenders.add(appender);
  }

  void removeAppender(LogAppender appender) {
    appenders.remove(appender);
  }

  /** Returns the highest log index that each other voter has synced, by broker id. */
  Map<Integer, Long> getMatchIndexes(RaftConfiguration configuration) {
    Map<Integer, Long> matchIndexes =
        appenders.stream()
            .collect(
                Collectors.toMap(
                    appender -> RatisTypes.toBrokerId(appender.getFollowerId()),
                    appender -> appender.getFollower().getMatchIndex(),
                    Math::min,
                    HashMap::new));
    matchIndexes.keySet().retainAll(RatisTypes.toBrokerIds(configuration.getCurrentPeers()));
    return matchIndexes;
  }

  /**
   * Records that the follower accepted a request of {@code term} that was sent at {@code sentAtNs}.
   */
  void recordContact(long term, int followerId, long sentAtNs) {
    contacts.merge(
        followerId, new Contact(term, sentAtNs), (old, next) -> next.isAfter(old) ? next : old);
    for (Waiter waiter : waiters) {
      if (hasMajoritySince(waiter.term(), waiter.sinceNs(), waiter.configuration())) {
        waiter.confirmed().complete(true);
      }
    }
  }

  /** Completes once a majority has accepted a request of {@code term} sent after this call. */
  CompletableFuture<Boolean> confirmLeadership(
      long term, RaftConfiguration configuration, Duration timeout) {
    Waiter waiter = new Waiter(term, System.nanoTime(), configuration, new CompletableFuture<>());
    waiters.add(waiter);
    appenders.forEach(LogAppender::triggerHeartbeat);
    return waiter
        .confirmed()
        .orTimeout(timeout.toNanos(), NANOSECONDS)
        .whenComplete((result, failure) -> waiters.remove(waiter));
  }

  boolean hasMajoritySince(long term, long sinceNs, RaftConfiguration configuration) {
    return isJointMajority(
        configuration,
        id -> {
          Contact contact = contacts.get(id);
          return contact != null && contact.term() == term && contact.sentAtNs() - sinceNs >= 0;
        });
  }

  boolean isElected(long term, RaftConfiguration configuration) {
    return isJointMajority(configuration, id -> hasContact(id, term));
  }

  boolean isElectedBy(long term, Collection<RaftPeer> voters) {
    return isMajority(voters, id -> hasContact(id, term));
  }

  void recordSyncedEntry(long term, int followerId) {
    syncedTerms.merge(followerId, term, Math::max);
  }

  /** True if a majority of {@code voters} has synced an entry of {@code term}. */
  boolean isSyncedBy(long term, Collection<RaftPeer> voters) {
    return isMajority(voters, id -> syncedTerms.getOrDefault(id, -1L) == term);
  }

  private boolean hasContact(int brokerId, long term) {
    Contact contact = contacts.get(brokerId);
    return contact != null && contact.term() == term;
  }

  private boolean isJointMajority(RaftConfiguration configuration, IntPredicate isCounted) {
    return isMajority(configuration.getCurrentPeers(), isCounted)
        && isMajority(configuration.getPreviousPeers(), isCounted);
  }

  /** This node always counts. True if {@code voters} is empty. */
  private boolean isMajority(Collection<RaftPeer> voters, IntPredicate isCounted) {
    return voters.isEmpty()
        || RatisTypes.toBrokerIds(voters).stream()
                .filter(id -> id == selfId || isCounted.test(id))
                .count()
            > voters.size() / 2;
  }
}
