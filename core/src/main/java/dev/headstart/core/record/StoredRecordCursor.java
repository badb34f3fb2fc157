package dev.headstart.core.record;

import dev.headstart.core.message.MessageCursor;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Joins message records with score records by offset. Not thread-safe. */
final class StoredRecordCursor implements ScoredCursor {
  private static final String SCORER_ERROR = "the scorer failed on this message";

  private final Iterator<SegmentRecord> messageRecords;
  private final Iterator<SegmentRecord> scoreRecords;
  private final long offsetShift;

  /** Like the other offsets in this class, it is the stored one, without the shift. */
  private final long endOffset;

  private long offset;
  private @Nullable SegmentRecord chunk;
  private long chunkEndOffset;

  /** The offset of the message that {@link #message} has read last. */
  private long messageOffset;

  private long runEndOffset;
  private int runIndex;
  private @Nullable MessageCursor message;
  private ScoreRun run = new ScoreRun(new long[0], new double[0], new float[0], new char[0], null);
  private KeyState keyState = new KeyState(0, Double.NaN);

  StoredRecordCursor(
      long firstOffset,
      long nextOffset,
      long offsetShift,
      List<SegmentRecord> messages,
      List<SegmentRecord> scores) {
    messageRecords = messages.iterator();
    scoreRecords = scores.iterator();
    this.offsetShift = offsetShift;
    offset = firstOffset - offsetShift - 1;
    endOffset = nextOffset - offsetShift;
  }

  @Override
  public boolean next() {
    if (offset + 1 >= endOffset) {
      return false;
    }
    offset++;
    runIndex++;
    if (offset >= chunkEndOffset) {
      chunk = messageRecords.next();
      chunkEndOffset = chunk.getEndOffset();
      message = null;
    }
    if (offset >= runEndOffset) {
      openRun(scoreRecords.next());
    }
    keyState = run.foldScore(runIndex);
    return true;
  }

  @Override
  public long getOffset() {
    return offset + offsetShift;
  }

  @Override
  public long getChunkFirstOffset() {
    return Objects.requireNonNull(chunk).getFirstOffset() + offsetShift;
  }

  @Override
  public long getChunkEndOffset() {
    return chunkEndOffset + offsetShift;
  }

  @Override
  public MessageCursor getMessage() {
    if (message == null) {
      message = new MessageCursor(Objects.requireNonNull(chunk).decompressPayload());
      messageOffset = getChunkFirstOffset() - offsetShift - 1;
    }
    for (; messageOffset < offset; messageOffset++) {
      message.next();
    }
    return message;
  }

  @Override
  public @Nullable String getError() {
    return Float.isNaN(getScore()) ? SCORER_ERROR : null;
  }

  @Override
  public float getScore() {
    return ScoreCodes.toScore(run.getScore(runIndex));
  }

  @Override
  public boolean isUnreadable() {
    return ScoreCodes.isUnreadable(run.getScore(runIndex));
  }

  @Override
  public boolean isLost() {
    return getMessage().getText().getLength() == 0
        && Objects.requireNonNull(chunk).hasLostMessages();
  }

  @Override
  public String getModel() {
    return run.getModel(runIndex);
  }

  @Override
  public long getReceivedMs() {
    return Objects.requireNonNull(chunk).getTimeMs();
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

  private void openRun(SegmentRecord record) {
    run = ScoreRun.decode(record);
    runEndOffset = record.getEndOffset();
    for (runIndex = 0; record.getFirstOffset() + runIndex < offset; runIndex++) {
      run.foldScore(runIndex);
    }
  }
}
