package dev.headstart.connect;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The identity of a source record: its source partition, and its source offset as two numbers that
 * ascend within that partition.
 */
record RecordPosition(Map<String, ?> source, long major, long minor) {
  /** Orders the positions of one source partition. */
  static final Comparator<RecordPosition> ORDER =
      Comparator.comparingLong(RecordPosition::major).thenComparingLong(RecordPosition::minor);

  /** It is searched for, because a header converter may wrap the text. */
  private static final Pattern HEADER =
      Pattern.compile("([0-9a-f]+)/([a-z_]+)/([^/]*)/(\\d{1,18})/(\\d{1,18})");

  /** The kinds of source partitions, with the fields of their offsets. */
  private enum Kind {
    SHARD("shard", ScoreReader.NEXT_OFFSET, null),
    CORRECTIONS(CorrectionReader.PARTITION_KEY, CorrectionReader.POSITION, null),
    SERIES("series", SeriesRowReader.START_MS, SeriesRowReader.ROW_COUNT),
    PLAYER_SERIES("player_series", SeriesRowReader.START_MS, SeriesRowReader.ROW_COUNT),
    TAG_SERIES("tag_series", SeriesRowReader.START_MS, SeriesRowReader.ROW_COUNT);

    private static final Kind[] ALL = values();

    final String key;
    final String majorField;

    /** Null if the major field is the position after a record of a shard. */
    final @Nullable String minorField;

    Kind(String key, String majorField, @Nullable String minorField) {
      this.key = key;
      this.majorField = majorField;
      this.minorField = minorField;
    }

    static Kind fromSource(Map<String, ?> source) {
      for (Kind kind : ALL) {
        if (source.containsKey(kind.key)) {
          return kind;
        }
      }
      throw new IllegalArgumentException("the source partition " + source + " has no known kind");
    }
  }

  /** Returns the position of the record whose source offset is {@code offset}. */
  static RecordPosition fromOffset(Map<String, ?> source, Map<String, ?> offset) {
    Kind kind = Kind.fromSource(source);
    return new RecordPosition(
        source, getNumber(offset, kind.majorField), getNumber(offset, kind.minorField));
  }

  /**
   * The result is empty unless {@code header} is from {@link #formatHeader} with {@code
   * connectorId}.
   */
  static Optional<RecordPosition> parseHeader(String connectorId, String header) {
    Matcher fields = HEADER.matcher(header);
    if (!fields.find() || !fields.group(1).equals(connectorId)) {
      return Optional.empty();
    }
    String name = URLDecoder.decode(fields.group(3), UTF_8);
    return Arrays.stream(Kind.ALL)
        .filter(kind -> kind.key.equals(fields.group(2)))
        .findAny()
        .map(
            kind ->
                Map.<String, Object>of(
                    kind.key, kind.minorField == null ? (Object) Integer.valueOf(name) : name))
        .map(
            source ->
                new RecordPosition(
                    source, Long.parseLong(fields.group(4)), Long.parseLong(fields.group(5))));
  }

  String formatHeader(String connectorId) {
    Object name = getName();
    return connectorId
        + "/"
        + Kind.fromSource(source).key
        + "/"
        + (name instanceof String text ? ClusterConnection.encodeComponent(text) : name)
        + "/"
        + formatNumbers();
  }

  String formatNumbers() {
    return major + "/" + minor;
  }

  /** Returns the shard's number or the match's name, which a tag and a colon may precede. */
  Object getName() {
    return source.values().iterator().next();
  }

  boolean isAfter(RecordPosition other) {
    return ORDER.compare(this, other) > 0;
  }

  /** Returns whether the source stores an offset before its first record, as a shard does. */
  boolean hasStoredStart() {
    return Kind.fromSource(source).minorField == null;
  }

  /** Returns {@code offset}, moved back so that a reader starts with this record. */
  Map<String, Object> rewindOffset(Map<String, Object> offset) {
    Kind kind = Kind.fromSource(source);
    Map<String, Object> rewound = new HashMap<>(offset);
    if (kind.minorField == null) {
      // Its time belongs to a later record.
      rewound.remove(ScoreReader.RECEIVED_MS);
      rewound.put(kind.majorField, major - 1);
    } else {
      rewound.put(kind.majorField, major);
      rewound.put(kind.minorField, minor - 1);
    }
    return rewound;
  }

  private static long getNumber(Map<String, ?> offset, @Nullable String field) {
    return field != null && offset.get(field) instanceof Number number ? number.longValue() : 0;
  }
}
