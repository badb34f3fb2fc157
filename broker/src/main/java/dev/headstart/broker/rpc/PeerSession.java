package dev.headstart.broker.rpc;

import dev.headstart.core.net.Connection;
import dev.headstart.core.net.ErrorCode;
import dev.headstart.core.net.PeerIdentity;
import dev.headstart.core.net.RemoteException;

/** A connection between two brokers, with the identities that they exchanged in its handshake. */
record PeerSession(Connection connection, PeerIdentity local, PeerIdentity remote) {
  boolean isInScope(PeerScope scope, PeerMembership membership) {
    return switch (scope) {
      case ANY_BROKER -> true;
      // The handshake has refused two different ids.
      case SAME_CLUSTER -> !local.clusterId().isEmpty() && !remote.clusterId().isEmpty();
      case LATEST_INCARNATION ->
          isInScope(PeerScope.SAME_CLUSTER, membership)
              && local.equals(membership.getOwnIdentity())
              && membership.isLatest(local.incarnation())
              && membership.isLatest(remote.incarnation());
    };
  }

  RemoteException createFencedError(RpcMethod<?, ?> method) {
    return new RemoteException(
        ErrorCode.FENCED,
        "broker %d refuses \"%s\" with broker %d: one of them is starting or has been replaced"
            .formatted(local.getBrokerId(), method.type().name(), remote.getBrokerId()));
  }
}
