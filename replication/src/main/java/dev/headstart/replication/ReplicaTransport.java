package dev.headstart.replication;

import dev.headstart.core.net.RemoteException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.function.IntConsumer;

/**
 * Carries requests between the replicas of one cluster. It may delay, reorder or lose them, but it
 * must not connect another cluster's broker or a superseded process. Thread-safe; never blocks.
 */
public interface ReplicaTransport {
  /** Fails with {@link RemoteException} if the remote handler failed. */
  CompletableFuture<byte[]> request(
      int brokerId, ReplicaMessage type, byte[] payload, Duration timeout);

  /** {@code handler} does not block. If it throws, the request fails. */
  void registerHandler(ReplicaMessage type, Function<byte[], CompletableFuture<byte[]>> handler);

  /**
   * Calls {@code listener} with the id of each broker that has closed all of its connections, after
   * its last request. {@code listener} does not block.
   *
   * @return the action that removes {@code listener}
   */
  Runnable addDisconnectListener(IntConsumer listener);

  /** Blocks until {@code response}, which must have its own timeout, completes. */
  static byte[] awaitResponse(CompletableFuture<byte[]> response) throws IOException {
    try {
      return response.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for another broker");
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RemoteException remote
          ? remote
          : new IOException(e.getMessage(), e);
    }
  }
}
