package dev.headstart.core.net;

/**
 * The process at one end of a connection. It is constant for the life of the connection.
 *
 * @param clusterId empty until the broker has joined a cluster
 * @param machineId equal for brokers that share a machine
 */
public record PeerIdentity(String clusterId, Incarnation incarnation, String machineId) {
  /** The identity of every agent and worker. */
  public static final PeerIdentity NON_BROKER =
      new PeerIdentity("", Incarnation.createUnclaimed(-1), "");

  public int getBrokerId() {
    return incarnation.brokerId();
  }
}
