package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.ByteStringTable;
import dev.headstart.broker.shard.ChunkLabels;
import dev.headstart.broker.shard.SeriesTotals;
import dev.headstart.broker.shard.TagValues;
import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.message.Utf8Slice;
import dev.headstart.core.record.ScoreCodes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The totals of each match by tag, language and model in one second that is not final. The settings
 * of the second's first scores apply to all of it. A match's rows are in order of their first
 * messages. Used by the apply thread only.
 */
final class OpenLabels {
  /** Bounds the rows of {@link TagValueTable.Verdict#UNDECIDED} values in one second. */
  static final int MAX_UNDECIDED_BYTES = 8 << 20;

  /**
   * Beyond this size of a second's rows, only a match with less than {@link #RESERVED_MATCH_BYTES}
   * gets new ones.
   */
  static final int MAX_ROW_BYTES = 32 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(OpenLabels.class);
  private static final int MAX_LOGGED_MATCHES = 8;
  private static final int RESERVED_MATCH_BYTES = 2 << 10;
  private static final int ROW_OVERHEAD_BYTES = 64;
  private static final int NO_ID = ByteStringTable.NO_ID;
  private static final int UNCOUNTED_ID = -2;
  private static final Utf8Slice OTHER = Utf8Slice.of(TagValues.OTHER);

  /** One match's rows. */
  private static final class MatchRows {
    TagValueTable.@Nullable MatchEntry values;

    /** Whether a message had a tag, counted or not. */
    boolean hasTags;

    /** Whether a label got no row because of {@link #MAX_ROW_BYTES}. */
    boolean isTruncated;

    /** Whether {@link #MAX_UNDECIDED_BYTES} has made a value count as {@link TagValues#OTHER}. */
    boolean hasFoldedValue;

    int rowBytes;
    int firstRow = LabelRows.NO_ROW;
    int lastRow = LabelRows.NO_ROW;
    int rowCount;
  }

  private final KeyDictionary dictionary;
  private final TagValueTable valueTable;
  private final long second;
  private final boolean isOnlyShard;
  private final Utf8Slice[] tagNames;
  private final LabelRows rows = new LabelRows();

  /** The labels that have a row: the index of the tag in one byte, and the value. */
  private final ByteStringTable labels = new ByteStringTable();

  /** By the index of a tag, the id of its label {@link TagValues#OTHER}. */
  private final int[] otherIds;

  private final Utf8Slice name = new Utf8Slice();
  private final Utf8Slice value = new Utf8Slice();
  private final SeriesHeader header;
  private @Nullable MatchRows[] rowsByMatchId = {};
  private byte[] labelBuffer = new byte[64];
  private int undecidedBytes;
  private int foldedMatchCount;
  private long rowBytes;

  /** The latest chunk, and by the index of its labels their ids, or {@link #NO_ID} before a row. */
  private ChunkLabels chunk = ChunkLabels.NONE;

  private int[] chunkLabelIds = {};

  OpenLabels(
      KeyDictionary dictionary,
      TagValueTable valueTable,
      long second,
      SeriesHeader header,
      boolean isOnlyShard) {
    this.dictionary = dictionary;
    this.valueTable = valueTable;
    this.second = second;
    this.header = header;
    this.isOnlyShard = isOnlyShard;
    tagNames = header.tags().stream().map(Utf8Slice::of).toArray(Utf8Slice[]::new);
    otherIds = new int[tagNames.length];
    Arrays.setAll(otherIds, tagIndex -> addLabel(tagIndex, OTHER));
  }

  SeriesHeader getHeader() {
    return header;
  }

  /**
   * Counts messages by their labels and their models.
   *
   * @param chunkIndex the index of the first message in {@code chunkLabels}
   * @param start its index in {@code scores} and {@code models}
   */
  void addMessages(
      int[] keyIds,
      ChunkLabels chunkLabels,
      int chunkIndex,
      float[] scores,
      String[] models,
      int start) {
    if (tagNames.length == 0) {
      return;
    }
    if (chunkLabels.getLabelCount() > 0) {
      resolveChunk(chunkLabels);
      for (int index = 0; index < keyIds.length; index++) {
        countLabels(
            dictionary.getMatchId(keyIds[index]), chunkIndex + index, scores[start + index]);
      }
    }
    for (int index = 0; index < keyIds.length; ) {
      int endIndex = findRunEnd(models, start + index, start + keyIds.length) - start;
      countModel(models[start + index], keyIds, index, endIndex, scores, start);
      index = endIndex;
    }
  }

  /** Returns what follows the keys' rows in the match's {@link SeriesSection}. It may be empty. */
  byte[] encodeRows(int matchId) {
    MatchRows match = matchId < rowsByMatchId.length ? rowsByMatchId[matchId] : null;
    if (match == null) {
      return SeriesSection.NO_LABELS;
    }
    BinaryWriter writer = new BinaryWriter(16 + 32 * match.rowCount);
    writer.writeByte(
        (match.hasTags ? SeriesSection.HAS_TAGS : 0)
            | (match.isTruncated ? SeriesSection.IS_TRUNCATED : 0));
    writer.writeVarint(match.rowCount);
    for (int row = match.firstRow; row != LabelRows.NO_ROW; row = rows.getNextRow(row)) {
      int start = labels.getStart(rows.getLabelId(row));
      int end = labels.getEnd(rows.getLabelId(row));
      writer.writeVarint(labels.getBytes()[start]);
      writer.writeVarint(end - start - 1L);
      writer.writeRange(labels.getBytes(), start + 1, end);
      rows.writeTotals(row, writer);
    }
    return writer.toByteArray();
  }

  void restoreRows(int matchId, SeriesSection.Content stored) {
    if (stored.hasTags() || stored.isTruncated()) {
      openMatch(matchId).hasTags = stored.hasTags();
      openMatch(matchId).isTruncated = stored.isTruncated();
    }
    for (SeriesSection.LabelRow row : stored.labelRows()) {
      rows.setTotals(
          openRow(matchId, addLabel(row.tagIndex(), Utf8Slice.of(row.value()))), row.totals());
    }
  }

  /** Writes all but the rows, which are in the sections. */
  void writeTo(BinaryWriter writer) {
    header.writeTo(writer);
    writer.writeByte(isOnlyShard ? 1 : 0);
    writer.writeInt(undecidedBytes);
  }

  static OpenLabels readFrom(
      BinaryReader reader, KeyDictionary dictionary, TagValueTable valueTable, long second) {
    OpenLabels restored =
        new OpenLabels(
            dictionary, valueTable, second, SeriesHeader.readFrom(reader), reader.readByte() != 0);
    restored.undecidedBytes = reader.readInt();
    return restored;
  }

  /** A decoded command repeats one instance for a run of equal names. */
  @SuppressWarnings("ReferenceEquality")
  private static int findRunEnd(String[] models, int start, int limit) {
    int end = start + 1;
    while (end < limit && models[end] == models[start]) {
      end++;
    }
    return end;
  }

  private void countModel(
      String model, int[] keyIds, int firstIndex, int endIndex, float[] scores, int start) {
    if (model.equals(header.mainModel())) {
      return;
    }
    int labelId = addLabel(SeriesHeader.MODEL_INDEX, Utf8Slice.of(model));
    for (int index = firstIndex; index < endIndex; index++) {
      float score = scores[start + index];
      rows.addScore(
          openRow(dictionary.getMatchId(keyIds[index]), labelId),
          SeriesTotals.classifyScore(score),
          toAddend(score));
    }
  }

  private void countLabels(int matchId, int messageIndex, float score) {
    int kind = SeriesTotals.classifyScore(score);
    double addend = toAddend(score);
    int endPosition = chunk.getEndPosition(messageIndex);
    for (int position = chunk.getFirstPosition(messageIndex); position < endPosition; position++) {
      int labelIndex = chunk.getLabelIndex(position);
      int labelId = chunkLabelIds[labelIndex];
      if (labelId == UNCOUNTED_ID) {
        openMatch(matchId).hasTags = true;
      } else {
        int row = labelId == NO_ID ? LabelRows.NO_ROW : rows.findRow(matchId, labelId);
        rows.addScore(row == LabelRows.NO_ROW ? selectRow(matchId, labelIndex) : row, kind, addend);
      }
    }
  }

  private static double toAddend(float score) {
    return Float.isNaN(score) ? 0 : ScoreCodes.toScore(score);
  }

  private void resolveChunk(ChunkLabels chunkLabels) {
    if (chunkLabels.equals(chunk)) {
      return;
    }
    chunk = chunkLabels;
    chunkLabelIds = new int[chunk.getLabelCount()];
    for (int labelIndex = 0; labelIndex < chunkLabelIds.length; labelIndex++) {
      int tagIndex = readChunkLabel(labelIndex);
      int length = tagIndex < 0 ? 0 : fillLabelBuffer(tagIndex, value);
      chunkLabelIds[labelIndex] =
          tagIndex < 0 ? UNCOUNTED_ID : labels.findId(labelBuffer, 0, length);
    }
  }

  /**
   * Points {@link #value} at a label, and returns the index of its tag, or -1 if it is not counted.
   */
  private int readChunkLabel(int labelIndex) {
    chunk.readLabel(labelIndex, name, value);
    if (name.getLength() == 0) {
      return SeriesHeader.LANGUAGE_INDEX;
    }
    for (int tagIndex = SeriesHeader.FIRST_CONFIGURED_INDEX;
        tagIndex < tagNames.length;
        tagIndex++) {
      if (tagNames[tagIndex].hasSameBytes(name)) {
        return tagIndex;
      }
    }
    return -1;
  }

  /**
   * Returns the row in which a label counts that has none of its own in the match. Only labels that
   * get a row are kept, so the memory does not depend on the number of other values.
   */
  private int selectRow(int matchId, int labelIndex) {
    int tagIndex = readChunkLabel(labelIndex);
    MatchRows match = openMatch(matchId);
    match.hasTags |= tagIndex != SeriesHeader.LANGUAGE_INDEX;
    match.isTruncated |= rowBytes >= MAX_ROW_BYTES && match.rowBytes >= RESERVED_MATCH_BYTES;
    if (match.isTruncated) {
      return openRow(matchId, otherIds[tagIndex]);
    }
    if (match.values == null) {
      match.values = valueTable.openMatch(dictionary.getMatch(matchId).name(), second);
    }
    TagValueTable.Verdict verdict =
        value.hasSameBytes(OTHER)
            ? TagValueTable.Verdict.OTHER
            : valueTable.admitValue(
                match.values, header.tags().get(tagIndex), TagValues.hashValue(value), isOnlyShard);
    if (verdict == TagValueTable.Verdict.UNDECIDED && undecidedBytes < MAX_UNDECIDED_BYTES) {
      undecidedBytes += ROW_OVERHEAD_BYTES + value.getLength();
    } else if (verdict != TagValueTable.Verdict.LISTED) {
      if (verdict == TagValueTable.Verdict.UNDECIDED) {
        logFoldedValue(matchId, match, tagIndex);
      }
      return openRow(matchId, otherIds[tagIndex]);
    }
    chunkLabelIds[labelIndex] = addLabel(tagIndex, value);
    return openRow(matchId, chunkLabelIds[labelIndex]);
  }

  /** Logs once for each match, because another shard may have given the value its own row. */
  private void logFoldedValue(int matchId, MatchRows match, int tagIndex) {
    if (!match.hasFoldedValue && foldedMatchCount++ < MAX_LOGGED_MATCHES) {
      LOG.warn(
          "The tag {} of match {} has too many new values in Unix second {}, so its series can count a named value's messages as {} in that second. Remove the tag from series.tags",
          header.tags().get(tagIndex),
          dictionary.getMatch(matchId).name(),
          second,
          TagValues.OTHER);
    }
    match.hasFoldedValue = true;
  }

  private int openRow(int matchId, int labelId) {
    int row = rows.findRow(matchId, labelId);
    if (row == LabelRows.NO_ROW) {
      MatchRows match = openMatch(matchId);
      row = rows.addRow(matchId, labelId, match.lastRow);
      match.firstRow = match.rowCount++ == 0 ? row : match.firstRow;
      match.lastRow = row;
      int byteCount = ROW_OVERHEAD_BYTES + labels.getEnd(labelId) - labels.getStart(labelId);
      match.rowBytes += byteCount;
      rowBytes += byteCount;
    }
    return row;
  }

  private MatchRows openMatch(int matchId) {
    if (matchId >= rowsByMatchId.length) {
      rowsByMatchId = Arrays.copyOf(rowsByMatchId, dictionary.getMatchIdLimit());
    }
    MatchRows match = rowsByMatchId[matchId];
    if (match == null) {
      match = new MatchRows();
      rowsByMatchId[matchId] = match;
    }
    return match;
  }

  private int addLabel(int tagIndex, Utf8Slice labelValue) {
    int length = fillLabelBuffer(tagIndex, labelValue);
    return labels.addString(labelBuffer, 0, length);
  }

  /** Returns the length of the label. */
  private int fillLabelBuffer(int tagIndex, Utf8Slice labelValue) {
    if (labelValue.getLength() >= labelBuffer.length) {
      labelBuffer = new byte[2 * labelValue.getLength()];
    }
    labelBuffer[0] = (byte) tagIndex;
    System.arraycopy(
        labelValue.getBytes(), labelValue.getOffset(), labelBuffer, 1, labelValue.getLength());
    return 1 + labelValue.getLength();
  }
}
