package dev.headstart.broker.shard.state;

import dev.headstart.broker.legacy.LegacyEntryHeader;
import dev.headstart.broker.legacy.ReplayRules;
import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.config.StorageConfig;
import dev.headstart.core.io.CorruptDataException;
import dev.headstart.core.record.SegmentRecord;
import dev.headstart.core.version.VersionRange;
import dev.headstart.core.version.VersionedFeature;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * One entry of a shard's Raft log. It carries the time and the settings under which it is applied,
 * so replicas with different clocks or configuration files still reach the same state.
 *
 * @param version the format that it was written in. An entry is applied by the rules of the release
 *     that wrote it, so replicas that upgrade from different snapshots write equal files.
 * @param clusterVersion the cluster version whose layout and rules it has. It never falls within a
 *     log, so each shard switches at one entry. It is 0 before version 6.
 * @param clockMs the log clock: the milliseconds for which the shard has run. Leaders advance it by
 *     their monotonic clocks, so it never runs ahead of real time, whatever the wall clock does.
 * @param producerClockMs the part of the log clock during which every shard was committing entries.
 *     Keys and producers become idle by it.
 * @param outageMs the part of the log clock during which this shard committed nothing, which does
 *     not count against the retention. It is 0 before version 5.
 * @param timeMs the Unix time, or {@link SegmentRecord#NO_TIME} before version 4.
 */
public record LogEntry(
    int version,
    int clusterVersion,
    long clockMs,
    long producerClockMs,
    long outageMs,
    long timeMs,
    Settings settings,
    List<ShardCommand> commands) {
  public static final int FORMAT_VERSION = 6;

  private static final int HEADER_BYTES = 2 * Byte.BYTES + 8 * Long.BYTES + 5 * Integer.BYTES;

  /** The leader's values of the {@link StorageConfig} keys that affect replicated state. */
  public record Settings(
      long retentionMs,
      long minStateRetentionMs,
      int segmentBytes,
      int maxProducers,
      int maxResidentProducers,
      long seriesRetentionMs,
      long idempotencyWindowMs,
      int maxIdempotencyKeys,
      SeriesSettings series) {
    private static final int MAX_RESIDENT_PRODUCERS = 1 << 15;

    /** Creates settings without idempotency keys or tags, as those of releases before 0.5. */
    public Settings(
        long retentionMs,
        long minStateRetentionMs,
        int segmentBytes,
        int maxProducers,
        int maxResidentProducers,
        long seriesRetentionMs) {
      this(
          retentionMs,
          minStateRetentionMs,
          segmentBytes,
          maxProducers,
          maxResidentProducers,
          seriesRetentionMs,
          0,
          0,
          SeriesSettings.DEFAULTS);
    }

    public static Settings from(StorageConfig config) {
      return from(config, SeriesSettings.DEFAULTS);
    }

    public static Settings from(StorageConfig config, SeriesSettings series) {
      return new Settings(
          config.retention().toMillis(),
          config.minStateRetention().toMillis(),
          (int) config.segmentSize().bytes(),
          config.maxProducersPerShard(),
          MAX_RESIDENT_PRODUCERS,
          config.seriesRetention().toMillis(),
          config.idempotencyWindow().toMillis(),
          config.maxIdempotencyKeysPerShard(),
          series);
    }
  }

  /** Creates an entry of the newest cluster version that {@code version} can have. */
  public LogEntry(
      int version,
      long clockMs,
      long producerClockMs,
      long outageMs,
      long timeMs,
      Settings settings,
      List<ShardCommand> commands) {
    this(
        version,
        version <= LegacyEntryHeader.MAX_FORMAT_VERSION ? 0 : VersionRange.getSupported().max(),
        clockMs,
        producerClockMs,
        outageMs,
        timeMs,
        settings,
        commands);
  }

  /** Creates an entry of a shard that has had no outage. */
  public LogEntry(
      long clockMs,
      long producerClockMs,
      long timeMs,
      Settings settings,
      List<ShardCommand> commands) {
    this(FORMAT_VERSION, clockMs, producerClockMs, 0, timeMs, settings, commands);
  }

  public LogEntry withClusterVersion(int newClusterVersion) {
    return new LogEntry(
        version, newClusterVersion, clockMs, producerClockMs, outageMs, timeMs, settings, commands);
  }

  public static LogEntry decode(ByteBuffer bytes) {
    BinaryReader reader = new BinaryReader(bytes);
    int version =
        reader.readVersion(
            "a shard log entry", LegacyEntryHeader.MIN_FORMAT_VERSION, FORMAT_VERSION);
    if (version <= LegacyEntryHeader.MAX_FORMAT_VERSION) {
      return of(
          version,
          LegacyEntryHeader.readFrom(version, reader),
          reader.readList(ShardCommand::readFrom));
    }
    int clusterVersion = readClusterVersion(reader);
    boolean hasKeys = VersionedFeature.IDEMPOTENCY_KEYS.isActiveIn(clusterVersion);
    return new LogEntry(
        version,
        clusterVersion,
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        new Settings(
            reader.readLong(),
            reader.readLong(),
            reader.readInt(),
            reader.readInt(),
            reader.readInt(),
            reader.readLong(),
            hasKeys ? reader.readLong() : 0,
            hasKeys ? reader.readInt() : 0,
            SeriesSettings.readFrom(reader)),
        reader.readList(ShardCommand::readFrom));
  }

  /** Returns the rules of the release that wrote this entry. */
  ReplayRules getRules() {
    return new ReplayRules(version);
  }

  private static LogEntry of(int version, LegacyEntryHeader header, List<ShardCommand> commands) {
    return new LogEntry(
        version,
        header.clockMs(),
        header.producerClockMs(),
        header.outageMs(),
        header.timeMs(),
        new Settings(
            header.retentionMs(),
            header.minStateRetentionMs(),
            header.segmentBytes(),
            header.maxProducers(),
            header.maxResidentProducers(),
            header.seriesRetentionMs()),
        commands);
  }

  private static int readClusterVersion(BinaryReader reader) {
    int clusterVersion = reader.readByte();
    if (clusterVersion > VersionRange.getSupported().max()) {
      throw new CorruptDataException(
          "a shard log entry has cluster version %d; this release supports %s"
              .formatted(clusterVersion, VersionRange.getSupported()));
    }
    return clusterVersion;
  }

  public byte[] encode() {
    if (version != FORMAT_VERSION) {
      throw new IllegalStateException("cannot write a log entry of format version " + version);
    }
    BinaryWriter writer =
        new BinaryWriter(
            HEADER_BYTES
                + settings.series().getEncodedBytes()
                + commands.stream().mapToInt(ShardCommand::getEncodedBytes).sum());
    writer.writeByte(FORMAT_VERSION);
    writer.writeByte(clusterVersion);
    writer.writeLong(clockMs);
    writer.writeLong(producerClockMs);
    writer.writeLong(outageMs);
    writer.writeLong(timeMs);
    writer.writeLong(settings.retentionMs());
    writer.writeLong(settings.minStateRetentionMs());
    writer.writeInt(settings.segmentBytes());
    writer.writeInt(settings.maxProducers());
    writer.writeInt(settings.maxResidentProducers());
    writer.writeLong(settings.seriesRetentionMs());
    if (VersionedFeature.IDEMPOTENCY_KEYS.isActiveIn(clusterVersion)) {
      writer.writeLong(settings.idempotencyWindowMs());
      writer.writeInt(settings.maxIdempotencyKeys());
    }
    settings.series().writeTo(writer);
    writer.writeList(commands, ShardCommand::writeTo);
    return writer.toByteArray();
  }
}
