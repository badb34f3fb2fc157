package dev.headstart.broker.rpc;

import dev.headstart.core.net.PeerIdentity;
import java.util.concurrent.CompletableFuture;

/** Serves one method. It runs on an I/O thread or a local caller's thread, and must not block. */
@FunctionalInterface
public interface RpcHandler<Q, R> {
  CompletableFuture<R> handleRequest(PeerIdentity sender, Q request);
}
