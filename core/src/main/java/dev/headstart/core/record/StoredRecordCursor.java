package dev.headstart.core.record;

import dev.headstart.core.message.MessageCursor;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Joins message records with score records by offset. Not thread-safe. */
final class StoredRecordCursor implements ScoredCursor {
  private static final String SCORER_ERROR = "the scorer failed on this message";

  private final Iterator<SegmentRecord> messageRecords;
  private final Iterator<SegmentRecord> scoreRecords;
  private final long endOffset;
  private long offset;
  private long chunkEndOffset;
  private long runEndOffset;
  private int runIndex;
  private MessageCursor message = new MessageCursor(new byte[0]);
  private ScoreRun run = new ScoreRun(List.of(), new float[0], new byte[0]);
  private KeyState keyState = new KeyState(0, Double.NaN);

  StoredRecordCursor(
      long firstOffset, long nextOffset, List<SegmentRecord> messages, List<SegmentRecord> scores) {
    messageRecords = messages.iterator();
    scoreRecords = scores.iterator();
    offset = firstOffset - 1;
    endOffset = nextOffset;
  }

  @Override
  public boolean next() {
    if (offset + 1 >= endOffset) {
      return false;
    }
    offset++;
    runIndex++;
    if (offset >= chunkEndOffset) {
      openChunk(messageRecords.next());
    }
    if (offset >= runEndOffset) {
      openRun(scoreRecords.next());
    }
    message.next();
    keyState = run.foldScore(runIndex);
    return true;
  }

  @Override
  public long getOffset() {
    return offset;
  }

  @Override
  public MessageCursor getMessage() {
    return message;
  }

  @Override
  public @Nullable String getError() {
    return Float.isNaN(getScore()) ? SCORER_ERROR : null;
  }

  @Override
  public float getScore() {
    return run.getScore(runIndex);
  }

  @Override
  public long getKeySequence() {
    return keyState.getSequence();
  }

  @Override
  public boolean hasKeyScore() {
    return !Double.isNaN(keyState.getScore());
  }

  @Override
  public double getKeyScore() {
    return keyState.getScore();
  }

  private void openChunk(SegmentRecord record) {
    message =
        MessageChunks.openCursor(record.decompressPayload(), offset - record.getFirstOffset());
    chunkEndOffset = record.getEndOffset();
  }

  private void openRun(SegmentRecord record) {
    run = ScoreRun.readFrom(record.openPayload());
    runEndOffset = record.getEndOffset();
    for (runIndex = 0; record.getFirstOffset() + runIndex < offset; runIndex++) {
      run.foldScore(runIndex);
    }
  }
}
