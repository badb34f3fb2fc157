package dev.headstart.replication.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.core.io.CorruptDataException;
import dev.headstart.core.net.MessageHandlers;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * Confines the messages between brokers to one cluster. Group ids and broker ids are the same in
 * every cluster, and another cluster can take over a peer's address at any time. Thread-safe.
 */
public final class ClusterScope {
  private final Supplier<String> clusterId;

  public ClusterScope(Supplier<String> clusterId) {
    this.clusterId = clusterId;
  }

  /** Returns this broker's cluster id, which is empty until it has joined a cluster. */
  public String getClusterId() {
    return clusterId.get();
  }

  /** Throws unless this broker is in the cluster {@code senderClusterId}. */
  public void checkClusterId(String senderClusterId) {
    if (!senderClusterId.equals(getClusterId())) {
      throw new IllegalStateException("this broker is not in cluster " + senderClusterId);
    }
  }

  /** Prefixes the length (1 byte) and the text of the cluster id, for {@link ClusterHandlers}. */
  public byte[] addClusterId(byte[] payload) {
    byte[] id = getClusterId().getBytes(UTF_8);
    return ByteBuffer.allocate(1 + id.length + payload.length)
        .put((byte) id.length)
        .put(id)
        .put(payload)
        .array();
  }

  public ClusterHandlers restrictHandlers(MessageHandlers handlers) {
    return new ClusterHandlers(handlers, this);
  }

  static String readClusterId(byte[] message) {
    if (message.length == 0 || message[0] < 0 || message[0] >= message.length) {
      throw new CorruptDataException("a message of " + message.length + " bytes has no cluster id");
    }
    return new String(message, 1, message[0], UTF_8);
  }

  /** Returns the payload of {@code message}, or throws if it is from another cluster. */
  byte[] removeClusterId(byte[] message) {
    checkClusterId(readClusterId(message));
    return Arrays.copyOfRange(message, 1 + message[0], message.length);
  }
}
