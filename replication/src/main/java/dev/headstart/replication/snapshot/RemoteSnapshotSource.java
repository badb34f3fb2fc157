package dev.headstart.replication.snapshot;

import dev.headstart.core.Json;
import dev.headstart.core.net.MessageType;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.peer.PeerLink;
import dev.headstart.replication.peer.PeerLinks;
import dev.headstart.replication.peer.ReplicationMessages;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The snapshot of {@code group} on another broker. */
public record RemoteSnapshotSource(PeerLinks links, int brokerId, GroupId group)
    implements SnapshotSource {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  @Override
  public CompletableFuture<byte[]> fetchManifest() {
    return sendRequest(ReplicationMessages.FETCH_MANIFEST, group);
  }

  @Override
  public CompletableFuture<byte[]> fetchChunk(String name, long offsetBytes, int lengthBytes) {
    return sendRequest(
        ReplicationMessages.FETCH_CHUNK,
        new ReplicationMessages.ChunkRequest(group, name, offsetBytes, lengthBytes));
  }

  @Override
  public String toString() {
    return "broker " + brokerId;
  }

  private CompletableFuture<byte[]> sendRequest(MessageType type, Object request) {
    return links.request(
        brokerId, PeerLink::getSnapshotConnection, type, Json.encode(request), TIMEOUT);
  }
}
