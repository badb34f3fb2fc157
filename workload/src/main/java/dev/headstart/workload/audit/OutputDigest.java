package dev.headstart.workload.audit;

import dev.headstart.client.ScoredMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** An order-sensitive hash of each block of 4,096 records of one shard. Not thread-safe. */
final class OutputDigest {
  static final int BLOCK_SIZE = 4096;
  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

  record Block(long firstOffset, int recordCount, long hash) {}

  private final List<Block> fullBlocks = new ArrayList<>();
  private long firstOffset;
  private int recordCount;
  private long hash;

  OutputDigest(long firstOffset) {
    this.firstOffset = firstOffset;
  }

  static long hashRecord(ScoredMessage message) {
    long recordHash = Objects.hashCode(message.id()) * MULTIPLIER;
    recordHash = (recordHash + Objects.hashCode(message.score())) * MULTIPLIER;
    recordHash = (recordHash + Objects.hashCode(message.keyScore())) * MULTIPLIER;
    return recordHash + message.keySequence();
  }

  void addRecord(ScoredMessage message) {
    addHash(hashRecord(message));
  }

  void addHash(long recordHash) {
    hash = Long.rotateLeft((hash + recordHash) * MULTIPLIER, 29);
    if (++recordCount == BLOCK_SIZE) {
      fullBlocks.add(new Block(firstOffset, recordCount, hash));
      firstOffset += recordCount;
      recordCount = 0;
      hash = 0;
    }
  }

  List<Block> listBlocks() {
    List<Block> blocks = new ArrayList<>(fullBlocks);
    if (recordCount > 0) {
      blocks.add(new Block(firstOffset, recordCount, hash));
    }
    return blocks;
  }

  /** Returns about {@code count} evenly spaced blocks, and those around {@code focusOffset}. */
  List<Block> sampleBlocks(int count, long focusOffset) {
    List<Block> blocks = listBlocks();
    int stride = (blocks.size() + count - 1) / count;
    return IntStream.range(0, blocks.size())
        .filter(
            index ->
                (blocks.size() - 1 - index) % stride == 0
                    || Math.abs(blocks.get(index).firstOffset() + BLOCK_SIZE / 2 - focusOffset)
                        <= BLOCK_SIZE)
        .mapToObj(blocks::get)
        .toList();
  }
}
