package dev.headstart.broker.shard;

import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The values of each of the requested {@link MatchTag}s.
 *
 * @param openSecond the first Unix second that was not final before the values were read
 */
public record TagValuePage(long openSecond, List<TagValues> values) {
  public static TagValuePage readFrom(BinaryReader reader) {
    return new TagValuePage(reader.readLong(), reader.readList(TagValues::readFrom));
  }

  /** Joins the pages of all shards, in the order of the shards. */
  public static TagValuePage merge(List<TagValuePage> pages) {
    return new TagValuePage(
        pages.stream().mapToLong(TagValuePage::openSecond).min().orElseThrow(),
        IntStream.range(0, pages.get(0).values().size())
            .mapToObj(
                index ->
                    TagValues.merge(pages.stream().map(page -> page.values().get(index)).toList()))
            .toList());
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeLong(openSecond);
    writer.writeList(values, TagValues::writeTo);
  }
}
