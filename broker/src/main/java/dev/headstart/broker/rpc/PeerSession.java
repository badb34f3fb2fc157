package dev.headstart.broker.rpc;

import dev.headstart.core.net.Connection;
import dev.headstart.core.net.ErrorCode;
import dev.headstart.core.net.PeerIdentity;
import dev.headstart.core.net.RemoteException;
import java.util.concurrent.TimeUnit;

/** A connection between two brokers, with the identities that they exchanged in its handshake. */
record PeerSession(
    Connection connection, PeerIdentity local, PeerIdentity remote, long openedAtNs) {
  private static final long MIN_REDIAL_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  PeerSession(Connection connection, PeerIdentity local, PeerIdentity remote) {
    this(connection, local, remote, System.nanoTime());
  }

  /**
   * Closes a connection to a superseded process, whose address may now lead to its successor. A
   * fenced connection sends nothing, so no timeout would replace it.
   */
  void closeIfSuperseded(PeerMembership membership) {
    if (!membership.isLatest(remote.incarnation())
        && System.nanoTime() - openedAtNs >= MIN_REDIAL_INTERVAL_NS) {
      connection.close();
    }
  }

  boolean isInScope(PeerScope scope, PeerMembership membership) {
    return switch (scope) {
      case ANY_BROKER -> true;
      // The handshake has refused two different cluster ids.
      case LATEST_INCARNATION ->
          !local.clusterId().isEmpty()
              && !remote.clusterId().isEmpty()
              && local.clusterId().equals(membership.clusterId())
              && local.incarnation().equals(membership.ownIncarnation())
              && membership.isLatest(local.incarnation())
              && membership.isLatest(remote.incarnation());
      case OTHER_MACHINE ->
          !isOnOneMachine()
              && !membership.uninformedIds().contains(remote.getBrokerId())
              && isInScope(PeerScope.LATEST_INCARNATION, membership);
    };
  }

  RemoteException createFencedError(RpcMethod<?, ?> method) {
    String reason =
        method.scope() == PeerScope.OTHER_MACHINE && isOnOneMachine()
            ? "both run on machine " + local.machineId()
            : "one of them is starting or has been replaced";
    return new RemoteException(
        ErrorCode.FENCED,
        "broker %d refuses \"%s\" with broker %d: %s"
            .formatted(local.getBrokerId(), method.type().name(), remote.getBrokerId(), reason));
  }

  private boolean isOnOneMachine() {
    return local.machineId().equals(remote.machineId());
  }
}
