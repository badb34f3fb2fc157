package dev.headstart.broker.rpc;

/** Which brokers may call and answer a method. Each scope is narrower than the one before. */
public enum PeerScope {
  /** Either end may have no cluster id yet. Brokers of different clusters have no connection. */
  ANY_BROKER,
  /**
   * Both ends have the same cluster id, and are the latest known incarnations of their broker ids.
   * A replaced process can resume at any time, and two voters with one id could form two disjoint
   * majorities.
   */
  LATEST_INCARNATION,
  /** The two ends also have different machine ids, and neither counts the other as uninformed. */
  OTHER_MACHINE
}
