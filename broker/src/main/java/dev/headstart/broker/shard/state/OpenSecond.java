package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.ByteStringTable;
import dev.headstart.broker.shard.MessageKey;
import dev.headstart.broker.shard.SeriesPage;
import dev.headstart.broker.shard.SeriesTotals;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.message.Utf8Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
  private final List<Section> sections = new ArrayList<>();
  private @Nullable Section[] sectionsByMatchId = new Section[16];

  /** The row + 1, or 0 for a key without one. */
  private int[] rowCodesByKeyId = new int[16];

  private Rows rows = new Rows(new int[0], new int[0], new int[0], new double[0]);
  private int rowCount;

  OpenSecond(KeyDictionary dictionary) {
    this.dictionary = dictionary;
  }

  /** {@code countsErrors} is false for an entry of a release whose series had no error count. */
  void addMessage(int keyId, float score, MessageTiming timing, boolean countsErrors) {
    int row = openRow(keyId);
    int kind = SeriesTotals.classifyScore(score);
    if (kind != SeriesTotals.ERROR || countsErrors) {
      rows.counts[KIND_COUNT * row + kind]++;
    }
    if (kind < SeriesTotals.ERROR) {
      rows.scoreSums[row] += score;
    }
    openSection(keyId, row).latencies.addMessage(timing, kind == SeriesTotals.ERROR);
  }

  void restoreSection(SeriesSection stored) {
    for (SeriesPage.Row storedRow : stored.readRows()) {
      int keyId =
          dictionary.resolveKey(
              MessageKey.of(Utf8Slice.of(stored.match()), Utf8Slice.of(storedRow.player())));
      int row = openRow(keyId);
      storedRow.totals().copyCounts(rows.counts, KIND_COUNT * row);
      rows.scoreSums[row] = storedRow.totals().getScoreSum();
      Section section = openSection(keyId, row);
      if (section.rowCount == 1) {
        section.latencies = stored.readLatencies();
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
  byte[] encode(long second, boolean isCompact) {
    BinaryWriter writer = new BinaryWriter(1024 + 16 * rowCount);
    if (isCompact) {
      writeCompact(second, sections, rows, dictionary.getKeys(), writer);
    } else {
      writer.writeList(sections, (section, target) -> writeReleased(second, section, target));
    }
    return writer.toByteArray();
  }

  /** Copies the arrays, and returns their encoder, which any thread may call. */
  Consumer<BinaryWriter> captureSections(long second, ByteStringTable capturedKeys) {
    List<Section> capturedSections = sections.stream().map(Section::copy).toList();
    Rows capturedRows = rows.resize(rowCount);
    return writer -> writeCompact(second, capturedSections, capturedRows, capturedKeys, writer);
  }

  void clear() {
    sections.forEach(section -> sectionsByMatchId[section.match.id()] = null);
    sections.clear();
    for (int row = 0; row < rowCount; row++) {
      rowCodesByKeyId[rows.keyIds[row]] = 0;
      dictionary.releaseKey(rows.keyIds[row]);
    }
    Arrays.fill(rows.counts, 0, KIND_COUNT * rowCount, 0);
    Arrays.fill(rows.scoreSums, 0, rowCount, 0);
    rowCount = 0;
  }

  private int openRow(int keyId) {
    return keyId < rowCodesByKeyId.length && rowCodesByKeyId[keyId] != 0
        ? rowCodesByKeyId[keyId] - 1
        : addRow(keyId);
  }

  private int addRow(int keyId) {
    if (rowCount == rows.keyIds.length) {
      rows = rows.resize(2 * rowCount + 16);
    }
    int row = rowCount++;
    rowCodesByKeyId = KeyDictionary.growArray(rowCodesByKeyId, keyId);
    rowCodesByKeyId[keyId] = row + 1;
    rows.keyIds[row] = keyId;
    dictionary.retainKey(keyId);
    Section section = openSection(keyId, row);
    rows.nextRows[section.lastRow] = row;
    section.lastRow = row;
    section.rowCount++;
    return row;
  }

  private Section openSection(int keyId, int row) {
    int matchId = dictionary.getMatchId(keyId);
    if (matchId >= sectionsByMatchId.length) {
      sectionsByMatchId = Arrays.copyOf(sectionsByMatchId, 2 * matchId);
    }
    Section section = sectionsByMatchId[matchId];
    if (section == null) {
      section = new Section(dictionary.getMatch(matchId), row);
      sectionsByMatchId[matchId] = section;
      sections.add(section);
    }
    return section;
  }

  private static void writeCompact(
      long second, List<Section> sections, Rows rows, ByteStringTable keys, BinaryWriter writer) {
    SeriesSection.writeCompactHeader(sections.size(), writer);
    for (Section section : sections) {
      BinaryWriter content = new BinaryWriter(64 + 24 * section.rowCount);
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
      SeriesSection.writeCompactSection(section.match.name(), content.toByteArray(), writer);
    }
  }

  private void writeReleased(long second, Section section, BinaryWriter writer) {
    BinaryWriter content = new BinaryWriter(256);
    section.latencies.writeReleased(content);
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
