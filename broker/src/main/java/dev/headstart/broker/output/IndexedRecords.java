package dev.headstart.broker.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.headstart.broker.shard.ByteStringTable;
import dev.headstart.core.message.Identifiers;
import dev.headstart.core.message.MessageCursor;
import dev.headstart.core.message.Utf8Slice;
import dev.headstart.core.record.ScoredCursor;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive records, decompressed and listed by match, so that a filtered stream visits only its
 * own. Immutable.
 */
final class IndexedRecords implements RangeCache.Content {
  private static final int MAX_MESSAGE_BYTES = 1 << 20;
  private static final int RECORD_BYTES = 48;
  private static final int MATCH_BYTES = 128;
  private static final int NO_INDEX = -1;

  /** What consecutive records share. */
  @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
  private record Source(
      byte[] chunk,
      long chunkFirstOffset,
      long chunkEndOffset,
      long receivedMs,
      String model,
      @Nullable String error,
      boolean isRetrying,
      boolean isUnreadable,
      boolean isLost) {
    static Source of(ScoredCursor record) {
      return new Source(
          record.getMessage().getText().getBytes(),
          record.getChunkFirstOffset(),
          record.getChunkEndOffset(),
          record.getReceivedMs(),
          record.getModel(),
          record.getError(),
          record.isRetrying(),
          record.isUnreadable(),
          record.isLost());
    }

    @SuppressWarnings("ReferenceEquality")
    boolean describes(ScoredCursor record) {
      return chunk == record.getMessage().getText().getBytes()
          && chunkEndOffset == record.getChunkEndOffset()
          && receivedMs == record.getReceivedMs()
          && model.equals(record.getModel())
          && Objects.equals(error, record.getError())
          && isRetrying == record.isRetrying()
          && isUnreadable == record.isUnreadable();
    }
  }

  private final long firstOffset;
  private final Source[] sources;
  private final int[] messageStarts;
  private final float[] scores;
  private final long[] keySequences;

  /** NaN where the key has no score. */
  private final double[] keyScores;

  /** For each record, the index of the previous one of its match. */
  private final int[] previousIndexes;

  /** A match has several lists if release 0.1 stored its name in several forms. */
  private final Map<String, List<Integer>> lastIndexesByMatch = new HashMap<>();

  private int count;
  private final int memoryBytes;

  /** Indexes the cursor's next {@code maxCount} records, or fewer if they are long. */
  IndexedRecords(ScoredCursor cursor, int maxCount) {
    firstOffset = cursor.getOffset() + 1;
    sources = new Source[maxCount];
    messageStarts = new int[maxCount];
    scores = new float[maxCount];
    keySequences = new long[maxCount];
    keyScores = new double[maxCount];
    previousIndexes = new int[maxCount];
    ByteStringTable matches = new ByteStringTable();
    int[] lastIndexes = new int[maxCount];
    int chunkBytes = 0;
    for (; count < maxCount && chunkBytes < MAX_MESSAGE_BYTES && cursor.next(); count++) {
      Source previous = count == 0 ? null : sources[count - 1];
      sources[count] =
          previous != null && previous.describes(cursor) ? previous : Source.of(cursor);
      if (previous == null || previous.chunkEndOffset() != sources[count].chunkEndOffset()) {
        chunkBytes += sources[count].chunk().length;
      }
      MessageCursor message = cursor.getMessage();
      messageStarts[count] = message.getMessageStart();
      scores[count] = cursor.getScore();
      keySequences[count] = cursor.getKeySequence();
      keyScores[count] = cursor.hasKeyScore() ? cursor.getKeyScore() : Double.NaN;
      Utf8Slice match = message.getMatch();
      int knownCount = matches.getSize();
      int id =
          matches.addString(
              match.getBytes(), match.getOffset(), match.getOffset() + match.getLength());
      previousIndexes[count] = id < knownCount ? lastIndexes[id] : NO_INDEX;
      lastIndexes[id] = count;
    }
    for (int id = 0; id < matches.getSize(); id++) {
      lastIndexesByMatch
          .computeIfAbsent(
              Identifiers.normalize(new String(matches.copyString(id), UTF_8)),
              unused -> new ArrayList<>(1))
          .add(lastIndexes[id]);
    }
    memoryBytes = chunkBytes + RECORD_BYTES * maxCount + MATCH_BYTES * matches.getSize();
  }

  @Override
  public long getEndOffset() {
    return firstOffset + count;
  }

  @Override
  public int getMemoryBytes() {
    return memoryBytes;
  }

  /** Returns a cursor over the records from {@code offset} in the matches of {@code filter}. */
  ScoredCursor openCursor(long offset, RecordFilter filter) {
    int firstIndex = (int) (offset - firstOffset);
    BitSet selected = new BitSet();
    if (filter.match().isPresent()) {
      selectRecords(
          lastIndexesByMatch.getOrDefault(filter.match().toString(), List.of()),
          firstIndex,
          selected);
    } else {
      String prefix = filter.scope() == null ? "" : filter.scope().getMatchPrefix();
      lastIndexesByMatch.forEach(
          (match, lastIndexes) -> {
            if (match.startsWith(prefix)) {
              selectRecords(lastIndexes, firstIndex, selected);
            }
          });
    }
    return new SelectionCursor(selected, firstIndex - 1);
  }

  private void selectRecords(List<Integer> lastIndexes, int firstIndex, BitSet selected) {
    for (int lastIndex : lastIndexes) {
      for (int index = lastIndex; index >= firstIndex; index = previousIndexes[index]) {
        selected.set(index);
      }
    }
  }

  private final class SelectionCursor implements ScoredCursor {
    private final BitSet selected;
    private int index;
    private @Nullable MessageCursor message;

    SelectionCursor(BitSet selected, int index) {
      this.selected = selected;
      this.index = index;
    }

    @Override
    public boolean next() {
      int nextIndex = selected.nextSetBit(index + 1);
      if (nextIndex < 0) {
        return false;
      }
      if (message == null
          || nextIndex != index + 1
          || sources[nextIndex].chunkEndOffset() != sources[index].chunkEndOffset()) {
        byte[] chunk = sources[nextIndex].chunk();
        message =
            new MessageCursor(
                chunk, messageStarts[nextIndex], chunk.length - messageStarts[nextIndex]);
      }
      index = nextIndex;
      return message.next();
    }

    @Override
    public long getOffset() {
      return firstOffset + index;
    }

    @Override
    public long getChunkFirstOffset() {
      return sources[index].chunkFirstOffset();
    }

    @Override
    public long getChunkEndOffset() {
      return sources[index].chunkEndOffset();
    }

    @Override
    public MessageCursor getMessage() {
      return requireNonNull(message);
    }

    @Override
    public @Nullable String getError() {
      return sources[index].error();
    }

    @Override
    public boolean isRetrying() {
      return sources[index].isRetrying();
    }

    @Override
    public boolean isUnreadable() {
      return sources[index].isUnreadable();
    }

    @Override
    public boolean isLost() {
      return sources[index].isLost();
    }

    @Override
    public float getScore() {
      return scores[index];
    }

    @Override
    public String getModel() {
      return sources[index].model();
    }

    @Override
    public long getReceivedMs() {
      return sources[index].receivedMs();
    }

    @Override
    public long getKeySequence() {
      return keySequences[index];
    }

    @Override
    public boolean hasKeyScore() {
      return !Double.isNaN(keyScores[index]);
    }

    @Override
    public double getKeyScore() {
      return keyScores[index];
    }
  }
}
