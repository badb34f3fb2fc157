package dev.headstart.broker.shard.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.config.SeriesConfig;
import dev.headstart.core.message.Tags;
import java.util.ArrayList;
import java.util.List;

/**
 * What all sections of one compact series record share.
 *
 * @param tags the counted tags, which rows name by their indexes: the language, the model, and
 *     those of {@code series.tags}. It is empty if a release before 0.5 wrote an entry of the
 *     second.
 * @param mainModel that of the first score. It has no rows: its totals are those of the match, less
 *     those of the other models
 */
record SeriesHeader(List<String> tags, String mainModel) {
  static final int LANGUAGE_INDEX = 0;
  static final int MODEL_INDEX = 1;
  static final int FIRST_CONFIGURED_INDEX = 2;
  static final SeriesHeader UNCOUNTED = new SeriesHeader(List.of(), "");

  static SeriesHeader of(List<String> configuredTags, String mainModel) {
    List<String> tags = new ArrayList<>(List.of(SeriesConfig.LANGUAGE_TAG, SeriesConfig.MODEL_TAG));
    tags.addAll(configuredTags);
    return new SeriesHeader(tags, mainModel);
  }

  static SeriesHeader readFrom(BinaryReader reader) {
    int tagCount = reader.readVarint(FIRST_CONFIGURED_INDEX + Tags.MAX_COUNT);
    if (tagCount == 0) {
      return UNCOUNTED;
    }
    List<String> configuredTags = new ArrayList<>();
    for (int index = FIRST_CONFIGURED_INDEX; index < tagCount; index++) {
      configuredTags.add(readText(reader));
    }
    return of(configuredTags, readText(reader));
  }

  /** Reads a varint length and that many bytes of UTF-8. */
  static String readText(BinaryReader reader) {
    return new String(reader.readRange(reader.readVarint(Integer.MAX_VALUE)), UTF_8);
  }

  static void writeText(String text, BinaryWriter writer) {
    byte[] bytes = text.getBytes(UTF_8);
    writer.writeVarint(bytes.length);
    writer.writeRange(bytes, 0, bytes.length);
  }

  void writeTo(BinaryWriter writer) {
    writer.writeVarint(tags.size());
    if (!tags.isEmpty()) {
      tags.subList(FIRST_CONFIGURED_INDEX, tags.size()).forEach(tag -> writeText(tag, writer));
      writeText(mainModel, writer);
    }
  }
}
