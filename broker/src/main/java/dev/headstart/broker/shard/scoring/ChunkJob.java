package dev.headstart.broker.shard.scoring;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;

/** One chunk on its holder. The lock of its {@link HeldChunks} guards the mutable fields. */
final class ChunkJob {
  final long firstOffset;
  final long endOffset;
  final long committedAtNs;

  /** The scores so far, from {@code firstOffset}. */
  final List<TimedScores> scores = new ArrayList<>();

  /** The {@link HeldChunks} session that gets further scores. */
  long session;

  private final int checksum;

  ChunkJob(ScoreChunks.Chunk chunk, long nowNs) {
    firstOffset = chunk.firstOffset();
    endOffset = chunk.record().getEndOffset();
    committedAtNs = nowNs - MILLISECONDS.toNanos(chunk.ageMs());
    checksum = chunk.record().getChecksum();
  }

  /** The checksum covers offsets and content, so it also tells apart two histories of a shard. */
  boolean covers(ScoreChunks.Chunk chunk) {
    return checksum == chunk.record().getChecksum() && firstOffset <= chunk.firstOffset();
  }

  long getScoredOffset() {
    return scores.isEmpty() ? firstOffset : scores.get(scores.size() - 1).getEndOffset();
  }
}
