package dev.headstart.broker.output;

import dev.headstart.core.message.Identifiers;
import dev.headstart.core.message.Utf8Slice;
import dev.headstart.core.record.ScoredCursor;
import dev.headstart.core.record.ScoredRecords;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * A 64-bit Bloom filter of the matches in each chunk that a filtered stream has scanned, so that
 * other streams need not decompress it. An entry replaces the one in its slot. Thread-safe.
 */
final class ChunkIndex {
  private static final int SLOT_BITS = 17;
  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private record Entry(int shard, long firstOffset, long endOffset, int checksum, long matchBits) {}

  private final AtomicReferenceArray<Entry> entries = new AtomicReferenceArray<>(1 << SLOT_BITS);

  /** One stream's pass over one shard, which both uses and fills the index. Not thread-safe. */
  final class Scan {
    private final int shard;
    private final long requestedBits;
    private long chunkEndOffset;
    private int chunkChecksum;
    private boolean skipsChunk;

    /** The chunk's messages before this offset are in {@link #matchBits}. */
    private long indexedEndOffset;

    private long matchBits;

    private Scan(int shard, Utf8Slice match) {
      this.shard = shard;
      requestedBits = match.isPresent() ? computeBits(match) : 0;
    }

    /** Returns whether the record's chunk is known to lack the match. Offsets must ascend. */
    boolean canSkipRecord(ScoredRecords records, ScoredCursor record) {
      if (requestedBits == 0) {
        return false;
      }
      if (record.getOffset() >= chunkEndOffset) {
        chunkChecksum = records.findChecksums(record.getOffset()).messageChecksum();
        startChunk(record.getChunkFirstOffset(), record.getChunkEndOffset());
      }
      if (record.getOffset() == indexedEndOffset) {
        matchBits |= computeBits(Identifiers.toNormalized(record.getMessage().getMatch()));
        indexedEndOffset++;
        if (indexedEndOffset == chunkEndOffset) {
          entries.set(
              getSlot(),
              new Entry(
                  shard, record.getChunkFirstOffset(), chunkEndOffset, chunkChecksum, matchBits));
        }
      }
      return skipsChunk;
    }

    private void startChunk(long firstOffset, long endOffset) {
      chunkEndOffset = endOffset;
      Entry entry = entries.get(getSlot());
      if (entry != null
          && entry.equals(
              new Entry(shard, firstOffset, endOffset, chunkChecksum, entry.matchBits()))) {
        skipsChunk = (entry.matchBits() & requestedBits) != requestedBits;
        indexedEndOffset = -1;
      } else {
        skipsChunk = false;
        indexedEndOffset = firstOffset;
        matchBits = 0;
      }
    }

    private int getSlot() {
      return (int)
          (((chunkEndOffset + ((long) shard << 48)) * HASH_MULTIPLIER) >>> (Long.SIZE - SLOT_BITS));
    }
  }

  /** A scan for an absent {@code match} skips nothing. */
  Scan startScan(int shard, Utf8Slice match) {
    return new Scan(shard, match);
  }

  private static long computeBits(Utf8Slice match) {
    long hash = 1;
    for (int index = 0; index < match.getLength(); index++) {
      hash = (hash + match.getBytes()[match.getOffset() + index]) * HASH_MULTIPLIER;
    }
    return (1L << (hash >>> 58)) | (1L << ((hash >>> 52) & 63));
  }
}
