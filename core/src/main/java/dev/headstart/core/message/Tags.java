package dev.headstart.core.message;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The limits of a message's tags, and their conversion between a map and {@link TagCursor}'s
 * encoding.
 */
public final class Tags {
  public static final int MAX_COUNT = 8;
  public static final int MAX_NAME_BYTES = 64;

  private Tags() {}

  /** Returns an unmodifiable copy in the same order. Null stands for no tags. */
  public static Map<String, String> copyMap(@Nullable Map<String, String> tags) {
    return tags == null || tags.isEmpty()
        ? Map.of()
        : Collections.unmodifiableMap(new LinkedHashMap<>(tags));
  }

  /** Returns an unmodifiable map in the order of the encoding. */
  public static Map<String, String> decodeMap(Utf8Slice encoded) {
    if (!encoded.isPresent()) {
      return Map.of();
    }
    Map<String, String> tags = new LinkedHashMap<>(4);
    for (TagCursor cursor = new TagCursor().pointAt(encoded); cursor.next(); ) {
      tags.put(cursor.getName().toString(), cursor.getValue().toString());
    }
    return Collections.unmodifiableMap(tags);
  }

  /**
   * Throws {@link InvalidInputException} if {@code tags} exceed the limits of their count or names.
   */
  public static void checkMap(Map<String, String> tags) {
    new TagChecker(Integer.MAX_VALUE).checkTags(encodeMap(tags));
  }

  /** Returns an absent slice for an empty map. */
  public static Utf8Slice encodeMap(Map<String, String> tags) {
    Utf8Slice encoded = new Utf8Slice();
    if (!tags.isEmpty()) {
      TagWriter writer = new TagWriter();
      tags.forEach((name, value) -> writer.addTag(Utf8Slice.of(name), Utf8Slice.of(value)));
      writer.exportTags(encoded);
    }
    return encoded;
  }
}
