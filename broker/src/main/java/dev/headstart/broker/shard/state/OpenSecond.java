package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.ByteStringTable;
import dev.headstart.broker.shard.MessageKey;
import dev.headstart.broker.shard.SeriesPage;
import dev.headstart.broker.shard.SeriesTotals;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.message.Utf8Slice;
import dev.headstart.core.record.ScoreCodes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The totals of each key, and the latencies of each match, in the one second of a series that is
 * not final. Matches, and the rows of a match, are in order of their first messages. Used by the
 * apply thread only.
 */
final class OpenSecond {
  private static final int KIND_COUNT = SeriesTotals.KIND_COUNT;

  /** One match. Its rows are linked through {@link Rows#nextRows}. */
  private static final class Section {
    final KeyDictionary.Match match;
    final int firstRow;
    LatencyBuckets latencies = new LatencyBuckets();

    /** Set just before the section is encoded. */
    byte[] labelRows = SeriesSection.NO_LABELS;

    int lastRow;
    int rowCount;

    Section(KeyDictionary.Match match, int firstRow) {
      this.match = match;
      this.firstRow = firstRow;
      lastRow = firstRow;
    }

    Section copy() {
      Section copy = new Section(match, firstRow);
      copy.latencies = latencies.copy();
      copy.rowCount = rowCount;
      copy.labelRows = labelRows;
      return copy;
    }
  }

  @SuppressWarnings("ArrayRecordComponent") // Rows are never compared.
  private record Rows(int[] keyIds, int[] nextRows, int[] counts, double[] scoreSums) {
    Rows resize(int rowCount) {
      return new Rows(
          Arrays.copyOf(keyIds, rowCount),
          Arrays.copyOf(nextRows, rowCount),
          Arrays.copyOf(counts, KIND_COUNT * rowCount),
          Arrays.copyOf(scoreSums, rowCount));
    }
  }

  private final KeyDictionary dictionary;
  private final KeysByMatch scoredMatches;
  private final List<Section> sections = new ArrayList<>();
  private @Nullable Section[] sectionsByMatchId = new Section[16];

  /** The row + 1, or 0 for a key without one. */
  private int[] rowCodesByKeyId = new int[16];

  private Rows rows = new Rows(new int[0], new int[0], new int[0], new double[0]);
  private int rowCount;

  OpenSecond(KeyDictionary dictionary) {
    this.dictionary = dictionary;
    scoredMatches = new KeysByMatch(dictionary);
  }

  /**
   * Adds messages with one timing, whose scores begin at {@code scores[start]}.
   *
   * @param countsErrors false for an entry of a release whose series had no error count
   */
  void addMessages(
      int[] keyIds, float[] scores, int start, MessageTiming timing, boolean countsErrors) {
    // Short loops let the processor overlap the cache misses of several messages.
    growArrays();
    int[] messageRows = new int[keyIds.length];
    for (int index = 0; index < keyIds.length; index++) {
      messageRows[index] = rowCodesByKeyId[keyIds[index]] - 1;
    }
    for (int index = 0; index < keyIds.length; index++) {
      if (messageRows[index] < 0) {
        messageRows[index] = openRow(keyIds[index]);
      }
    }
    int[] counts = rows.counts;
    double[] scoreSums = rows.scoreSums;
    int[] scoredKeyIds = new int[keyIds.length];
    int scoredCount = 0;
    for (int index = 0; index < keyIds.length; index++) {
      float score = scores[start + index];
      int row = messageRows[index];
      int kind = SeriesTotals.classifyScore(score);
      if (kind == SeriesTotals.ERROR) {
        counts[KIND_COUNT * row + kind] += countsErrors ? 1 : 0;
        getSection(dictionary.getMatchId(keyIds[index])).latencies.addError(timing);
      } else {
        counts[KIND_COUNT * row + kind]++;
        scoreSums[row] += ScoreCodes.toScore(score);
        scoredKeyIds[scoredCount++] = keyIds[index];
      }
    }
    scoredMatches.countKeys(scoredKeyIds, scoredCount);
    for (int index = 0; index < scoredMatches.getSize(); index++) {
      getSection(scoredMatches.getMatchId(index))
          .latencies
          .addMessages(timing, scoredMatches.getCount(index));
    }
  }

  /** Returns the messages of the latest {@link #addMessages} that have a score. */
  KeysByMatch getScoredMatches() {
    return scoredMatches;
  }

  void restoreSection(SeriesSection stored, OpenLabels labels) {
    SeriesSection.Content content = stored.readContent();
    for (SeriesPage.Row storedRow : content.keyRows()) {
      int keyId =
          dictionary.resolveKey(
              MessageKey.of(Utf8Slice.of(stored.match()), Utf8Slice.of(storedRow.name())));
      growArrays();
      int row = openRow(keyId);
      storedRow.totals().copyCounts(rows.counts, KIND_COUNT * row);
      rows.scoreSums[row] = storedRow.totals().getScoreSum();
      Section section = getSection(dictionary.getMatchId(keyId));
      if (section.rowCount == 1) {
        section.latencies = stored.readLatencies();
        labels.restoreRows(section.match.id(), content);
      }
    }
  }

  boolean isEmpty() {
    return sections.isEmpty();
  }

  List<String> listMatches() {
    return sections.stream().map(section -> section.match.name()).toList();
  }

  /** Encodes the sections for {@link SeriesSection#readSections}. */
  byte[] encode(long second, boolean isCompact, OpenLabels labels) {
    BinaryWriter writer = new BinaryWriter(1024 + 16 * rowCount);
    if (isCompact) {
      encodeLabelRows(labels);
      writeCompact(second, labels.getHeader(), sections, rows, dictionary.getKeys(), writer);
    } else {
      writer.writeList(sections, (section, target) -> writeLegacy(second, section, target));
    }
    return writer.toByteArray();
  }

  /** Copies the arrays, and returns their encoder, which any thread may call. */
  Consumer<BinaryWriter> captureSections(
      long second, ByteStringTable capturedKeys, OpenLabels labels) {
    encodeLabelRows(labels);
    SeriesHeader header = labels.getHeader();
    List<Section> capturedSections = sections.stream().map(Section::copy).toList();
    Rows capturedRows = rows.resize(rowCount);
    return writer ->
        writeCompact(second, header, capturedSections, capturedRows, capturedKeys, writer);
  }

  void clear() {
    sections.forEach(section -> sectionsByMatchId[section.match.id()] = null);
    sections.clear();
    for (int row = 0; row < rowCount; row++) {
      rowCodesByKeyId[rows.keyIds[row]] = 0;
      dictionary.releaseKey(rows.keyIds[row], KeyDictionary.Holder.OPEN_SECOND);
    }
    Arrays.fill(rows.counts, 0, KIND_COUNT * rowCount, 0);
    Arrays.fill(rows.scoreSums, 0, rowCount, 0);
    rowCount = 0;
  }

  private void encodeLabelRows(OpenLabels labels) {
    sections.forEach(section -> section.labelRows = labels.encodeRows(section.match.id()));
  }

  private void growArrays() {
    if (rowCodesByKeyId.length < dictionary.getKeyIdLimit()) {
      rowCodesByKeyId = Arrays.copyOf(rowCodesByKeyId, dictionary.getKeyIdLimit());
    }
    if (sectionsByMatchId.length < dictionary.getMatchIdLimit()) {
      sectionsByMatchId = Arrays.copyOf(sectionsByMatchId, dictionary.getMatchIdLimit());
    }
  }

  private Section getSection(int matchId) {
    return Objects.requireNonNull(sectionsByMatchId[matchId]);
  }

  private int openRow(int keyId) {
    return rowCodesByKeyId[keyId] == 0 ? addRow(keyId) : rowCodesByKeyId[keyId] - 1;
  }

  private int addRow(int keyId) {
    if (rowCount == rows.keyIds.length) {
      rows = rows.resize(2 * rowCount + 16);
    }
    int row = rowCount++;
    rowCodesByKeyId[keyId] = row + 1;
    rows.keyIds[row] = keyId;
    dictionary.retainKey(keyId, KeyDictionary.Holder.OPEN_SECOND);
    Section section = openSection(keyId, row);
    rows.nextRows[section.lastRow] = row;
    section.lastRow = row;
    section.rowCount++;
    return row;
  }

  private Section openSection(int keyId, int row) {
    int matchId = dictionary.getMatchId(keyId);
    Section section = sectionsByMatchId[matchId];
    if (section == null) {
      section = new Section(dictionary.getMatch(matchId), row);
      sectionsByMatchId[matchId] = section;
      sections.add(section);
    }
    return section;
  }

  private static void writeCompact(
      long second,
      SeriesHeader header,
      List<Section> sections,
      Rows rows,
      ByteStringTable keys,
      BinaryWriter writer) {
    SeriesSection.writeCompactHeader(header, sections.size(), writer);
    for (Section section : sections) {
      BinaryWriter content =
          new BinaryWriter(64 + 24 * section.rowCount + section.labelRows.length);
      section.latencies.writeCompact(second, content);
      content.writeVarint(section.rowCount);
      int row = section.firstRow;
      for (int index = 0; index < section.rowCount; index++, row = rows.nextRows[row]) {
        int keyId = rows.keyIds[row];
        int playerStart = MessageKey.findFieldEnd(keys.getBytes(), keys.getStart(keyId));
        content.writeRange(keys.getBytes(), playerStart, keys.getEnd(keyId));
        SeriesSection.writeCompactTotals(
            rows.counts, KIND_COUNT * row, rows.scoreSums[row], content);
      }
      content.writeRange(section.labelRows, 0, section.labelRows.length);
      SeriesSection.writeCompactSection(section.match.name(), content.toByteArray(), writer);
    }
  }

  private void writeLegacy(long second, Section section, BinaryWriter writer) {
    BinaryWriter content = new BinaryWriter(256);
    section.latencies.writeLegacy(content);
    content.writeInt(section.rowCount);
    int row = section.firstRow;
    for (int index = 0; index < section.rowCount; index++, row = rows.nextRows[row]) {
      new SeriesPage.Row(
              second,
              dictionary.copyKey(rows.keyIds[row]).getPlayer(),
              SeriesTotals.fromCounts(rows.counts, KIND_COUNT * row, rows.scoreSums[row]))
          .writeTo(content);
    }
    writer.writeString(section.match.name());
    writer.writeBytes(content.toByteArray());
  }
}
