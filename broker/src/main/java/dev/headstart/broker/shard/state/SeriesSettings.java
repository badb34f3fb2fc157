package dev.headstart.broker.shard.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.config.HeadstartConfig;
import java.util.List;

/**
 * What a leader's configuration decides about series by tag.
 *
 * @param tags the setting {@code series.tags}
 * @param isOnlyShard whether the shard's first values of a tag are those of the whole match
 */
public record SeriesSettings(List<String> tags, boolean isOnlyShard) {
  public static final SeriesSettings DEFAULTS = from(HeadstartConfig.DEFAULTS);

  public static SeriesSettings from(HeadstartConfig config) {
    return new SeriesSettings(config.series().tags(), config.cluster().shards() == 1);
  }

  static SeriesSettings readFrom(BinaryReader reader) {
    return new SeriesSettings(reader.readList(BinaryReader::readString), reader.readByte() != 0);
  }

  void writeTo(BinaryWriter writer) {
    writer.writeList(tags, (tag, target) -> target.writeString(tag));
    writer.writeByte(isOnlyShard ? 1 : 0);
  }

  int getEncodedBytes() {
    return Integer.BYTES
        + Byte.BYTES
        + tags.stream().mapToInt(tag -> Integer.BYTES + tag.getBytes(UTF_8).length).sum();
  }
}
