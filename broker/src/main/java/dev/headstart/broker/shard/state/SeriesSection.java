package dev.headstart.broker.shard.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.broker.shard.SeriesPage;
import dev.headstart.broker.shard.SeriesTotals;
import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.config.SeriesConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One match's part of a series record: its latencies in one second, its keys' totals, and its
 * labels'.
 *
 * <p>Releases before 0.5 wrote a list of sections with fixed-width numbers, and their entries still
 * do. The compact encoding starts with {@link #COMPACT_MARKER}, which no list does. Its row is the
 * player as in a message, a byte of flags, a varint for each count that is not 0, and the sum. A
 * {@link SeriesHeader} precedes the sections. A match with labels ends with a byte of flags, and
 * its label rows, each of which has the index of its tag and its value in place of the player.
 */
@SuppressWarnings("ArrayRecordComponent") // Sections are never compared.
record SeriesSection(
    long second, String match, boolean isCompact, SeriesHeader header, byte[] content) {
  static final byte[] NO_LABELS = {};

  // The flags before a match's label rows.
  static final int HAS_TAGS = 1;
  static final int IS_TRUNCATED = 2;

  private static final int COMPACT_MARKER = 0xFF;

  // The lower bits of a row's flags tell which counts are not 0.
  private static final int OMITS_COUNTS_OF_ONE = 1 << SeriesTotals.KIND_COUNT;
  private static final int HAS_FLOAT_SUM = OMITS_COUNTS_OF_ONE << 1;

  /** The totals of one value of the tag with {@code tagIndex} in the header. */
  record LabelRow(int tagIndex, String value, SeriesTotals totals) {}

  /**
   * The decoded rows.
   *
   * @param hasTags whether a message had a tag, counted or not
   * @param isTruncated whether the rows of the tags and of the language lack messages
   */
  record Content(
      List<SeriesPage.Row> keyRows,
      boolean hasTags,
      boolean isTruncated,
      List<LabelRow> labelRows) {
    SeriesTotals sumKeyRows() {
      SeriesTotals totals = new SeriesTotals();
      keyRows.forEach(row -> totals.addTotals(row.totals()));
      return totals;
    }
  }

  /** Visits the section of {@code requestedMatch}, or every section if that is null. */
  static void readSections(
      BinaryReader reader,
      long second,
      @Nullable String requestedMatch,
      Consumer<SeriesSection> visitor) {
    boolean isCompact = reader.peekByte() == COMPACT_MARKER;
    reader.skipBytes(isCompact ? 1 : 0);
    SeriesHeader header = isCompact ? SeriesHeader.readFrom(reader) : SeriesHeader.UNCOUNTED;
    byte[] requestedName = requestedMatch == null ? null : requestedMatch.getBytes(UTF_8);
    for (int count = readLength(reader, isCompact); count > 0; count--) {
      int nameBytes = readLength(reader, isCompact);
      String match =
          requestedName == null
              ? new String(reader.readRange(nameBytes), UTF_8)
              : reader.matchRange(nameBytes, requestedName) ? requestedMatch : null;
      int contentBytes = readLength(reader, isCompact);
      if (match != null) {
        visitor.accept(
            new SeriesSection(second, match, isCompact, header, reader.readRange(contentBytes)));
      } else {
        reader.skipBytes(contentBytes);
      }
    }
  }

  LatencyBuckets readLatencies() {
    return readLatencies(new BinaryReader(content));
  }

  /** Returns a row for each key. */
  List<SeriesPage.Row> readRows() {
    return readKeyRows(new BinaryReader(content));
  }

  Content readContent() {
    BinaryReader reader = new BinaryReader(content);
    List<SeriesPage.Row> keyRows = readKeyRows(reader);
    if (reader.getRemainingBytes() == 0) {
      return new Content(keyRows, /* hasTags= */ false, /* isTruncated= */ false, List.of());
    }
    int flags = reader.readByte();
    List<LabelRow> labelRows = new ArrayList<>();
    for (int count = reader.readVarint(Integer.MAX_VALUE); count > 0; count--) {
      labelRows.add(
          new LabelRow(
              reader.readVarint(header.tags().size() - 1),
              SeriesHeader.readText(reader),
              readCompactTotals(reader)));
    }
    return new Content(keyRows, (flags & HAS_TAGS) != 0, (flags & IS_TRUNCATED) != 0, labelRows);
  }

  /** Returns the only tags whose rows are complete, or nothing if those of any tag are. */
  Optional<List<String>> findCountedTags(Content decoded) {
    if (decoded.isTruncated()) {
      return Optional.of(List.of(SeriesConfig.MODEL_TAG));
    }
    return decoded.hasTags() || header.tags().isEmpty()
        ? Optional.of(header.tags())
        : Optional.empty();
  }

  /**
   * Returns the label rows of {@code decoded}, with that of the main model, and none without a
   * model.
   */
  List<LabelRow> listLabelRows(Content decoded) {
    List<LabelRow> rows = new ArrayList<>();
    SeriesTotals mainTotals = decoded.sumKeyRows();
    for (LabelRow row : decoded.labelRows()) {
      boolean isModel = row.tagIndex() == SeriesHeader.MODEL_INDEX;
      if (isModel) {
        mainTotals.subtractTotals(row.totals());
      }
      if (!isModel || !row.value().isEmpty()) {
        rows.add(row);
      }
    }
    if (!header.mainModel().isEmpty() && !mainTotals.isEmpty()) {
      rows.add(new LabelRow(SeriesHeader.MODEL_INDEX, header.mainModel(), mainTotals));
    }
    return rows;
  }

  private List<SeriesPage.Row> readKeyRows(BinaryReader reader) {
    var unused = readLatencies(reader);
    List<SeriesPage.Row> rows = new ArrayList<>();
    for (int count = readLength(reader, isCompact); count > 0; count--) {
      rows.add(isCompact ? readCompactRow(reader) : SeriesPage.Row.readFrom(reader, second));
    }
    return rows;
  }

  static void writeCompactHeader(SeriesHeader header, int sectionCount, BinaryWriter writer) {
    writer.writeByte(COMPACT_MARKER);
    header.writeTo(writer);
    writer.writeVarint(sectionCount);
  }

  static void writeCompactSection(String match, byte[] content, BinaryWriter writer) {
    for (byte[] bytes : List.of(match.getBytes(UTF_8), content)) {
      writer.writeVarint(bytes.length);
      writer.writeRange(bytes, 0, bytes.length);
    }
  }

  /** The arguments are those of {@link SeriesTotals#fromCounts}. */
  static void writeCompactTotals(int[] counts, int start, double scoreSum, BinaryWriter writer) {
    int flags = (float) scoreSum == scoreSum ? HAS_FLOAT_SUM : 0;
    int maxCount = 0;
    for (int kind = 0; kind < SeriesTotals.KIND_COUNT; kind++) {
      flags |= Math.min(1, counts[start + kind]) << kind;
      maxCount = Math.max(maxCount, counts[start + kind]);
    }
    writer.writeByte(flags | (maxCount > 1 ? 0 : OMITS_COUNTS_OF_ONE));
    for (int kind = 0; maxCount > 1 && kind < SeriesTotals.KIND_COUNT; kind++) {
      if (counts[start + kind] > 0) {
        writer.writeVarint(counts[start + kind]);
      }
    }
    if ((flags & HAS_FLOAT_SUM) != 0) {
      writer.writeInt(Float.floatToIntBits((float) scoreSum));
    } else {
      writer.writeDouble(scoreSum);
    }
  }

  private SeriesPage.Row readCompactRow(BinaryReader reader) {
    int lengthCode = reader.readVarint(Integer.MAX_VALUE);
    String player = lengthCode == 0 ? null : new String(reader.readRange(lengthCode - 1), UTF_8);
    return new SeriesPage.Row(second, player, readCompactTotals(reader));
  }

  private static SeriesTotals readCompactTotals(BinaryReader reader) {
    int flags = reader.readByte();
    int[] counts = new int[SeriesTotals.KIND_COUNT];
    for (int kind = 0; kind < counts.length; kind++) {
      if ((flags & 1 << kind) != 0) {
        counts[kind] =
            (flags & OMITS_COUNTS_OF_ONE) != 0 ? 1 : reader.readVarint(Integer.MAX_VALUE);
      }
    }
    double scoreSum =
        (flags & HAS_FLOAT_SUM) != 0 ? Float.intBitsToFloat(reader.readInt()) : reader.readDouble();
    return SeriesTotals.fromCounts(counts, 0, scoreSum);
  }

  private LatencyBuckets readLatencies(BinaryReader reader) {
    return isCompact
        ? LatencyBuckets.readCompact(second, reader)
        : LatencyBuckets.readLegacy(reader);
  }

  private static int readLength(BinaryReader reader, boolean isCompact) {
    return isCompact ? reader.readVarint(Integer.MAX_VALUE) : reader.readInt();
  }
}
