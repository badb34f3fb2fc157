package dev.headstart.broker.replication.ratis;

import dev.headstart.core.io.CorruptDataException;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.thirdparty.com.google.protobuf.Parser;

/**
 * A Raft request with its sender's cluster id. Group ids and broker ids are the same in every
 * cluster, so a replica would otherwise follow a foreign leader that still uses its address.
 */
record RaftEnvelope<T extends MessageLite>(String clusterId, T request) {
  static <T extends MessageLite> RaftEnvelope<T> decode(Parser<T> parser, byte[] payload) {
    CodedInputStream input = RatisTypes.openInput(payload);
    try {
      return new RaftEnvelope<>(input.readString(), parser.parseFrom(input));
    } catch (IOException e) {
      throw new CorruptDataException("invalid Raft request", e);
    }
  }

  byte[] encode() {
    byte[] payload =
        new byte[CodedOutputStream.computeStringSizeNoTag(clusterId) + request.getSerializedSize()];
    CodedOutputStream output = CodedOutputStream.newInstance(payload);
    try {
      output.writeStringNoTag(clusterId);
      request.writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return payload;
  }
}
