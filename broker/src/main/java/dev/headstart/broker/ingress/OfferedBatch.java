package dev.headstart.broker.ingress;

import java.util.List;
import java.util.Map;

/** A validated batch, before admission. Immutable. */
public interface OfferedBatch {
  int getMessageCount();

  /** Returns the number of messages of each match in the batch. */
  Map<String, Integer> getMessageCountsByMatch();

  /** Returns the messages in uncompressed blocks, grouped by shard; do not modify them. */
  List<byte[]> getMessageBlocks();
}
