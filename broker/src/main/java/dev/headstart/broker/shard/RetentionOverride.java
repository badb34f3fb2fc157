package dev.headstart.broker.shard;

import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;

/**
 * The retention that was set at run time.
 *
 * @param retentionMs 0 if {@code storage.retention} applies
 */
public record RetentionOverride(long retentionMs, SettingVersion version) {
  public static final RetentionOverride NONE = new RetentionOverride(0, SettingVersion.INITIAL);
  public static final int ENCODED_BYTES = 3 * Long.BYTES;

  public static RetentionOverride readFrom(BinaryReader reader) {
    return new RetentionOverride(
        reader.readLong(), new SettingVersion(reader.readLong(), reader.readLong()));
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeLong(retentionMs);
    writer.writeLong(version.term());
    writer.writeLong(version.sequence());
  }

  public long resolveRetentionMs(long configuredMs) {
    return retentionMs > 0 ? retentionMs : configuredMs;
  }
}
