package dev.headstart.replication.ratis;

import dev.headstart.core.io.CorruptDataException;
import dev.headstart.core.net.Incarnation;
import dev.headstart.replication.peer.PeerLinks;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.thirdparty.com.google.protobuf.Parser;

/**
 * A Raft request with its sender's cluster id. Group ids and broker ids are the same in every
 * cluster, so a replica would otherwise follow a foreign leader that still uses its address.
 *
 * @param receiver the latest incarnation of the addressed broker that the sender knows
 */
record RaftEnvelope<T extends MessageLite>(
    String clusterId, Incarnation sender, Incarnation receiver, T request) {
  private static final int INCARNATION_BYTES = Integer.BYTES + 2 * Long.BYTES;

  static <T extends MessageLite> RaftEnvelope<T> create(
      PeerLinks links, int receiverId, T request) {
    return new RaftEnvelope<>(
        links.getCluster().getClusterId(),
        links.getFence().getOwn(),
        links.getFence().getLatest(receiverId),
        request);
  }

  static <T extends MessageLite> RaftEnvelope<T> decode(Parser<T> parser, byte[] payload) {
    CodedInputStream input = RatisTypes.openInput(payload);
    try {
      return new RaftEnvelope<>(
          input.readString(),
          readIncarnation(input),
          readIncarnation(input),
          parser.parseFrom(input));
    } catch (IOException e) {
      throw new CorruptDataException("invalid Raft request", e);
    }
  }

  byte[] encode() {
    byte[] payload =
        new byte
            [CodedOutputStream.computeStringSizeNoTag(clusterId)
                + 2 * INCARNATION_BYTES
                + request.getSerializedSize()];
    CodedOutputStream output = CodedOutputStream.newInstance(payload);
    try {
      output.writeStringNoTag(clusterId);
      writeIncarnation(sender, output);
      writeIncarnation(receiver, output);
      request.writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return payload;
  }

  private static Incarnation readIncarnation(CodedInputStream input) throws IOException {
    return new Incarnation(input.readFixed32(), input.readFixed64(), input.readFixed64());
  }

  private static void writeIncarnation(Incarnation incarnation, CodedOutputStream output)
      throws IOException {
    output.writeFixed32NoTag(incarnation.brokerId());
    output.writeFixed64NoTag(incarnation.generation());
    output.writeFixed64NoTag(incarnation.nonce());
  }
}
