package dev.headstart.replication.ratis;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.headstart.replication.ReplicaMessage;
import dev.headstart.replication.ReplicaTransport;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;

/** Connects replicas in one process. A test can delay or drop each request and each reply. */
final class InMemoryNetwork {
  @SuppressWarnings("ArrayRecordComponent")
  record Packet(int fromId, int toId, ReplicaMessage type, boolean isReply, byte[] payload) {
    boolean isBetween(int firstId, int secondId) {
      return Set.of(fromId, toId).equals(Set.of(firstId, secondId));
    }
  }

  private record Endpoint(int brokerId, ReplicaMessage type) {}

  private final Map<Endpoint, Function<byte[], CompletableFuture<byte[]>>> handlers =
      new ConcurrentHashMap<>();
  private final Map<Integer, IntConsumer> disconnectListeners = new ConcurrentHashMap<>();
  private volatile Function<Packet, CompletableFuture<?>> delivery =
      packet -> CompletableFuture.allOf();

  /** A packet arrives when its future completes. */
  void setDelivery(Function<Packet, CompletableFuture<?>> delivery) {
    this.delivery = delivery;
  }

  void deliverOnly(Predicate<Packet> isDelivered) {
    setDelivery(
        packet ->
            isDelivered.test(packet)
                ? CompletableFuture.allOf()
                : CompletableFuture.failedFuture(new IOException("dropped")));
  }

  /** Tells {@code observerId} that {@code brokerId} has closed its connections. */
  void reportDisconnect(int observerId, int brokerId) {
    Objects.requireNonNull(disconnectListeners.get(observerId)).accept(brokerId);
  }

  /** Bypasses {@link #setDelivery}. */
  CompletableFuture<byte[]> callHandler(int brokerId, ReplicaMessage type, byte[] payload) {
    return CompletableFuture.completedFuture(payload)
        .thenCompose(
            handlers.getOrDefault(
                new Endpoint(brokerId, type),
                unused -> CompletableFuture.failedFuture(new IOException("no handler"))));
  }

  ReplicaTransport createTransport(int selfId) {
    return new ReplicaTransport() {
      @Override
      public CompletableFuture<byte[]> request(
          int brokerId, ReplicaMessage type, byte[] payload, Duration timeout) {
        return sendPacket(new Packet(selfId, brokerId, type, false, payload))
            .thenCompose(request -> callHandler(brokerId, type, request))
            .thenCompose(reply -> sendPacket(new Packet(brokerId, selfId, type, true, reply)))
            .orTimeout(timeout.toMillis(), MILLISECONDS);
      }

      @Override
      public void registerHandler(
          ReplicaMessage type, Function<byte[], CompletableFuture<byte[]>> handler) {
        handlers.put(new Endpoint(selfId, type), handler);
      }

      @Override
      public Runnable addDisconnectListener(IntConsumer listener) {
        disconnectListeners.put(selfId, listener);
        return () -> disconnectListeners.remove(selfId, listener);
      }
    };
  }

  private CompletableFuture<byte[]> sendPacket(Packet packet) {
    return delivery.apply(packet).thenApply(unused -> packet.payload());
  }
}
