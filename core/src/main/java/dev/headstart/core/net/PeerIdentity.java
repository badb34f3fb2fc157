package dev.headstart.core.net;

/**
 * The process at one end of a connection. It is constant for the life of the connection.
 *
 * @param clusterId empty until the broker has joined a cluster
 */
public record PeerIdentity(String clusterId, Incarnation incarnation) {
  /** The identity of every agent and worker. */
  public static final PeerIdentity NON_BROKER =
      new PeerIdentity("", Incarnation.createUnclaimed(-1));

  public int getBrokerId() {
    return incarnation.brokerId();
  }
}
