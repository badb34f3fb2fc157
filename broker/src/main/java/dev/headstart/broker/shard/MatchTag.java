package dev.headstart.broker.shard;

import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;

/** One tag of one match, which has {@link TagValues}. */
public record MatchTag(String match, String tag) {
  public static MatchTag readFrom(BinaryReader reader) {
    return new MatchTag(reader.readString(), reader.readString());
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeString(match);
    writer.writeString(tag);
  }
}
