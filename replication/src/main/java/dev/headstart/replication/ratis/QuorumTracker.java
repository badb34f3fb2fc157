package dev.headstart.replication.ratis;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.leader.LogAppender;

/** Tracks when a majority last recognized this node as its leader. Thread-safe. */
final class QuorumTracker {
  private record Contact(long term, long sentAtNs) {}

  private record Waiter(
      long term,
      long sinceNs,
      RaftConfiguration configuration,
      CompletableFuture<Boolean> confirmed) {}

  private final int selfId;
  private final Set<LogAppender> appenders = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Contact> contacts = new ConcurrentHashMap<>();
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

  /** Returns the highest log index that each follower has synced, by broker id. */
  Map<Integer, Long> getMatchIndexes() {
    return appenders.stream()
        .collect(
            Collectors.toMap(
                appender -> RatisTypes.toBrokerId(appender.getFollowerId()),
                appender -> appender.getFollower().getMatchIndex(),
                Math::min));
  }

  /**
   * Records that the follower accepted a request of {@code term} that was sent at {@code sentAtNs}.
   */
  void recordContact(long term, int followerId, long sentAtNs) {
    contacts.merge(
        followerId,
        new Contact(term, sentAtNs),
        (old, next) -> next.sentAtNs() - old.sentAtNs() > 0 ? next : old);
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
    return isMajority(configuration.getCurrentPeers(), term, sinceNs)
        && (configuration.getPreviousPeers().isEmpty()
            || isMajority(configuration.getPreviousPeers(), term, sinceNs));
  }

  private boolean isMajority(Collection<RaftPeer> voters, long term, long sinceNs) {
    int count = 0;
    for (int id : RatisTypes.toBrokerIds(voters)) {
      Contact contact = contacts.get(id);
      if (id == selfId
          || (contact != null && contact.term() == term && contact.sentAtNs() - sinceNs >= 0)) {
        count++;
      }
    }
    return count > voters.size() / 2;
  }
}
