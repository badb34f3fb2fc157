package dev.headstart.broker.legacy;

import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.record.SegmentRecord;

/** The fields that precede the commands in a shard log entry of format versions 2 to 5. */
public record LegacyEntryHeader(
    long clockMs,
    long producerClockMs,
    long outageMs,
    long timeMs,
    long retentionMs,
    long minStateRetentionMs,
    int segmentBytes,
    int maxProducers,
    int maxResidentProducers,
    long seriesRetentionMs) {
  public static final int MIN_FORMAT_VERSION = 2;
  public static final int MAX_FORMAT_VERSION = 5;

  /** Reads the fields that follow the format version. */
  public static LegacyEntryHeader readFrom(int version, BinaryReader reader) {
    long clockMs = reader.readLong();
    long producerClockMs = version == 2 ? clockMs : reader.readLong();
    long outageMs = version < 5 ? 0 : reader.readLong();
    if (version == 5) {
      // Whether the term was new, and the leader's id.
      reader.skipBytes(Byte.BYTES + Integer.BYTES);
    }
    // Version 2 archives nothing, so replicas that upgrade from different snapshots write equal
    // files.
    return new LegacyEntryHeader(
        clockMs,
        producerClockMs,
        outageMs,
        version < 4 ? SegmentRecord.NO_TIME : reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        reader.readInt(),
        reader.readInt(),
        version == 2 ? Integer.MAX_VALUE : reader.readInt(),
        version < 4 ? 0 : reader.readLong());
  }
}
