package dev.headstart.replication.peer;

import dev.headstart.core.net.Connection;
import dev.headstart.core.net.Incarnation;
import dev.headstart.core.net.MessageHandlers;
import dev.headstart.core.net.MessageType;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.ReplicaMessage;
import dev.headstart.replication.ReplicaTransport;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Prefixes each request with the cluster id and the incarnations of its sender and receiver. */
public record PeerLinkTransport(PeerLinks links, MessageHandlers handlers)
    implements ReplicaTransport {
  private static final int HEADER_BYTES = 2 * (Integer.BYTES + 2 * Long.BYTES);

  @Override
  public CompletableFuture<byte[]> request(
      int brokerId, ReplicaMessage type, byte[] payload, Duration timeout) {
    ByteBuffer message = ByteBuffer.allocate(HEADER_BYTES + payload.length);
    for (Incarnation end :
        Arrays.asList(links.getFence().getOwn(), links.getFence().getLatest(brokerId))) {
      message.putInt(end.brokerId()).putLong(end.generation()).putLong(end.nonce());
    }
    return links.request(
        brokerId,
        link -> selectConnection(link, type),
        toMessageType(type),
        message.put(payload).array(),
        timeout);
  }

  @Override
  public void registerHandler(
      ReplicaMessage type, Function<byte[], CompletableFuture<byte[]>> handler) {
    links
        .getCluster()
        .restrictHandlers(handlers)
        .onRequest(
            toMessageType(type),
            (connection, message) -> {
              byte[] payload = Arrays.copyOfRange(message, HEADER_BYTES, message.length);
              if (type.getCode() >= ReplicaMessage.REQUIRE_SNAPSHOT.getCode()) {
                return handler.apply(payload);
              }
              ByteBuffer header = ByteBuffer.wrap(message);
              var sender = new Incarnation(header.getInt(), header.getLong(), header.getLong());
              var receiver = new Incarnation(header.getInt(), header.getLong(), header.getLong());
              links.getFence().checkRequest(sender, receiver);
              // A report to a new incarnation may overtake this request.
              return handler
                  .apply(payload)
                  .whenComplete(
                      (reply, failure) -> links.getFence().checkRequest(sender, receiver));
            });
  }

  public static MessageType toMessageType(ReplicaMessage type) {
    return MessageType.fromBroker(type.getCode(), type.name());
  }

  private static Connection selectConnection(PeerLink link, ReplicaMessage type) {
    return switch (type) {
      case APPEND_CONTROL -> link.getLogConnection(GroupId.CONTROL);
      case APPEND_SHARD -> link.getLogConnection(GroupId.ofShard(0));
      case FETCH_MANIFEST, FETCH_CHUNK, LIST_LOG_SEGMENTS, FETCH_LOG_CHUNK ->
          link.getSnapshotConnection();
      default -> link.getPriorityConnection();
    };
  }
}
