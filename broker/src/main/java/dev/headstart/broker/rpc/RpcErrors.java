package dev.headstart.broker.rpc;

import dev.headstart.core.Failures;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.net.ErrorCode;
import dev.headstart.core.net.RemoteException;
import dev.headstart.replication.NotLeaderException;

/** Maps between a handler's exceptions and the {@link ErrorCode}s on the network. */
final class RpcErrors {
  private RpcErrors() {}

  static RemoteException toRemoteError(Throwable handlerFailure) {
    Throwable cause = Failures.unwrapFailure(handlerFailure);
    if (cause instanceof NotLeaderException) {
      return new RemoteException(ErrorCode.NOT_LEADER, Failures.describeFailure(cause));
    } else if (cause instanceof InvalidInputException) {
      return new RemoteException(ErrorCode.INVALID_INPUT, Failures.describeFailure(cause));
    }
    return new RemoteException(cause.toString());
  }

  /** Makes invalid input fail a remote call as it fails a local one. */
  static Throwable toCallerError(Throwable failure) {
    return failure instanceof RemoteException remote && remote.getCode() == ErrorCode.INVALID_INPUT
        ? new InvalidInputException(Failures.describeFailure(remote))
        : failure;
  }
}
