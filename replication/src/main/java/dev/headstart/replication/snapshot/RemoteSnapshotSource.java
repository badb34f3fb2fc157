package dev.headstart.replication.snapshot;

import dev.headstart.core.Json;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.ReplicaMessage;
import dev.headstart.replication.ReplicaTransport;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The snapshot of {@code group} on another broker. */
public record RemoteSnapshotSource(ReplicaTransport transport, int brokerId, GroupId group)
    implements SnapshotSource {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  @Override
  public CompletableFuture<byte[]> fetchManifest() {
    return sendRequest(ReplicaMessage.FETCH_MANIFEST, group);
  }

  @Override
  public CompletableFuture<byte[]> fetchChunk(String name, long offsetBytes, int lengthBytes) {
    return sendRequest(
        ReplicaMessage.FETCH_CHUNK,
        new ReplicaMessage.ChunkRequest(group, name, offsetBytes, lengthBytes));
  }

  @Override
  public String toString() {
    return "broker " + brokerId;
  }

  private CompletableFuture<byte[]> sendRequest(ReplicaMessage type, Object request) {
    return transport.request(brokerId, type, Json.encode(request), TIMEOUT);
  }
}
