package dev.headstart.core.net;

/**
 * A kind of traffic between two brokers. Each has its own connections, so that none waits behind
 * another's bytes. Bulk traffic has several, because one TCP connection carries at most its
 * congestion window per round trip (journal/catch-up.md). Its requests can arrive out of order.
 */
public enum TrafficClass {
  /**
   * Raft heartbeats, votes and membership messages. A lost packet blocks its connection for at
   * least 200 ms, so consecutive heartbeats take different ones.
   */
  HEARTBEAT(true, 4),
  CONTROL_LOG(true, 1),
  SHARD_LOG(true, 4),
  /** Snapshot files and log segments. */
  SNAPSHOT(true, 4),
  /** Batches that are forwarded to a shard's leader. */
  WRITE(false, 4),
  /** Scored records that are read from a shard's leader. */
  READ(false, 1),
  /** Small shard requests. */
  QUERY(false, 1),
  /** Traffic digests, controller updates, events and settings. */
  CONTROL(false, 1);

  private final boolean usesRaftPort;
  private final int connectionCount;

  TrafficClass(boolean usesRaftPort, int connectionCount) {
    this.usesRaftPort = usesRaftPort;
    this.connectionCount = connectionCount;
  }

  /** Returns false for the internal port, which also serves agents and workers. */
  public boolean usesRaftPort() {
    return usesRaftPort;
  }

  public int getConnectionCount() {
    return connectionCount;
  }
}
