package dev.headstart.scorer.onnx;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * SentencePiece's precompiled normalization rules: the trie's size in bytes, a double-array trie
 * over UTF-8, and the NUL-terminated replacements that its leaves point to. Immutable.
 */
final class CharacterMap {
  private static final Pattern GRAPHEME = Pattern.compile("\\X");

  /** The reference implementation looks up a longer grapheme one code point at a time. */
  private static final int MAX_GRAPHEME_BYTES = 5;

  private final byte[] bytes;
  private final int[] units;

  CharacterMap(byte[] bytes) {
    this.bytes = bytes;
    ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    units = new int[buffer.getInt() / Integer.BYTES];
    buffer.asIntBuffer().get(units);
  }

  String normalizeText(String text) {
    StringBuilder result = new StringBuilder(text.length());
    for (Matcher matcher = GRAPHEME.matcher(text); matcher.find(); ) {
      byte[] utf8 = matcher.group().getBytes(UTF_8);
      String replacement = utf8.length <= MAX_GRAPHEME_BYTES ? findReplacement(utf8) : null;
      if (replacement != null) {
        result.append(replacement);
        continue;
      }
      for (int codePoint : matcher.group().codePoints().toArray()) {
        String character = Character.toString(codePoint);
        replacement = findReplacement(character.getBytes(UTF_8));
        result.append(replacement == null ? character : replacement);
      }
    }
    return result.toString();
  }

  /** Returns the replacement of the shortest prefix of {@code key} that has one. */
  private @Nullable String findReplacement(byte[] key) {
    int position = getOffset(units[0]);
    for (byte value : key) {
      position ^= value & 0xFF;
      int unit = units[position];
      if (value == 0 || (unit & 0x800000FF) != (value & 0xFF)) {
        return null;
      }
      position ^= getOffset(unit);
      if ((unit & 0x100) != 0) {
        int start = Integer.BYTES * (1 + units.length) + (units[position] & Integer.MAX_VALUE);
        int end = start;
        while (bytes[end] != 0) {
          end++;
        }
        return new String(bytes, start, end - start, UTF_8);
      }
    }
    return null;
  }

  private static int getOffset(int unit) {
    return (unit >>> 10) << ((unit & 0x200) >>> 6);
  }
}
