package dev.headstart.broker.ingress;

import dev.headstart.broker.http.ApiException;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.codec.ByteSearch;
import dev.headstart.core.codec.Utf8Sequences;
import dev.headstart.core.config.LimitsConfig;
import dev.headstart.core.message.Identifiers;
import dev.headstart.core.message.ShardHash;
import dev.headstart.core.message.TagChecker;
import dev.headstart.core.message.Utf8Slice;
import java.util.Arrays;
import java.util.Map;

/**
 * Applies the rules of JSON messages to the decompressed chunks of one binary body, in one pass.
 * Only a chunk that has passed may reach a {@code MessageCursor}. Not thread-safe.
 *
 * <p>Equal keys must have equal bytes, so each varint must have its shortest form.
 */
final class ChunkValidator {
  /** The result for a chunk that spans shards, or has a key that is not in NFC. */
  static final int NO_SHARD = -1;

  private final long maxMessageBytes;
  private final long maxIdentifierBytes;
  private final int shardCount;
  private final MatchCounter matches = new MatchCounter();
  private final Utf8Slice match = new Utf8Slice();
  private final Utf8Slice player = new Utf8Slice();
  private final Utf8Slice field = new Utf8Slice();
  private final Utf8Slice tagName = new Utf8Slice();
  private final TagChecker tagChecker;
  private byte[] bytes = {};
  private int position;

  /** No byte from the current field's start up to this index is outside ASCII. */
  private int asciiEnd;

  private int previousKeyStart;
  private int previousKeyEnd;
  private int chunkShard;
  private int messageNumber;

  ChunkValidator(LimitsConfig limits, int shardCount) {
    maxMessageBytes = limits.maxLineSize().bytes();
    maxIdentifierBytes = limits.maxIdentifierSize().bytes();
    this.shardCount = shardCount;
    tagChecker = new TagChecker(maxIdentifierBytes);
  }

  /**
   * Returns the shard of all of the chunk's messages, or {@link #NO_SHARD}.
   *
   * @throws ApiException for an invalid message
   * @throws InvalidInputException if {@code content} does not have {@code messageCount} messages
   */
  int validateChunk(byte[] content, long messageCount, int chunkNumber) {
    bytes = content;
    position = 0;
    asciiEnd = 0;
    previousKeyStart = 0;
    previousKeyEnd = 0;
    int foundCount = 0;
    for (; position < bytes.length; foundCount++) {
      messageNumber++;
      int start = position;
      try {
        validateMessage();
      } catch (InvalidInputException e) {
        throw createError(400, chunkNumber, start, String.valueOf(e.getMessage()));
      }
      if (position - start > maxMessageBytes) {
        String problem = "%d bytes exceed limits.max_line_size of %d bytes";
        throw createError(
            413, chunkNumber, start, problem.formatted(position - start, maxMessageBytes));
      }
    }
    if (foundCount != messageCount) {
      throw new InvalidInputException(
          "its message count is %d, but it has %d messages".formatted(messageCount, foundCount));
    }
    return chunkShard;
  }

  Map<String, Integer> getCountsByMatch() {
    return matches.getCounts();
  }

  private void validateMessage() {
    if (bytes[position] == 0) {
      validatePrefixes();
    }
    int keyStart = position;
    boolean isAsciiKey = readField("match", match);
    if (match.getLength() == 0) {
      throw new InvalidInputException("field \"match\" is required and must not be empty");
    }
    isAsciiKey &= readField("player", player);
    if (Arrays.equals(bytes, previousKeyStart, previousKeyEnd, bytes, keyStart, position)) {
      matches.countRepeatedMatch();
    } else {
      validateKey(isAsciiKey);
      previousKeyStart = keyStart;
      previousKeyEnd = position;
    }
    readField("id", field);
    Identifiers.checkSize("id", field, maxIdentifierBytes);
    readField("text", field);
    if (!field.isPresent()) {
      throw new InvalidInputException("field \"text\" is required");
    }
    readVarint("time_ms");
  }

  private void validatePrefixes() {
    if (position + 1 < bytes.length && bytes[position + 1] == 0) {
      position += 2;
      validateTags();
    }
    if (position < bytes.length && bytes[position] == 0) {
      position++;
      readField("lang", field);
      if (!field.isPresent()) {
        throw createFieldError("tags", "occurs twice");
      }
      Identifiers.checkSize("lang", field, maxIdentifierBytes);
    }
  }

  private void validateTags() {
    long prefix = readVarint("tags");
    if (prefix == 0) {
      throw new InvalidInputException(
          "field \"match\" is required; the prefix 00 00 00 is reserved for a later version");
    } else if (prefix == 1) {
      throw createFieldError("tags", "is empty; omit it and its two 0 bytes");
    } else if (prefix < 0 || prefix - 1 > bytes.length - position) {
      throw createFieldError("tags", "is longer than the rest of the chunk");
    }
    int end = position + (int) prefix - 1;
    tagChecker.reset();
    while (position < end) {
      readField("tags", tagName);
      readField("tags", field);
      if (position > end || !field.isPresent()) {
        throw createFieldError("tags", "must consist of whole pairs of a name and a value");
      }
      tagChecker.checkTag(tagName, field);
    }
  }

  private void validateKey(boolean isAscii) {
    boolean isNormalized = checkKeyField("match", match, isAscii);
    isNormalized &= checkKeyField("player", player, isAscii);
    matches.countMessage(match);
    int shard = shardCount == 1 ? 0 : ShardHash.getShard(match, player, shardCount);
    chunkShard = isNormalized && (previousKeyEnd == 0 || shard == chunkShard) ? shard : NO_SHARD;
  }

  /** Points {@code name} at its NFC, and returns whether it was that already. */
  private boolean checkKeyField(String fieldName, Utf8Slice name, boolean isAscii) {
    if (isAscii) {
      Identifiers.checkSize(fieldName, name, maxIdentifierBytes);
      return true;
    }
    field.set(name);
    Identifiers.normalizeAndCheckSize(fieldName, name, maxIdentifierBytes);
    return name.hasSameBytes(field);
  }

  /** Returns whether the field is known to be ASCII. */
  private boolean readField(String name, Utf8Slice target) {
    long prefix = readVarint(name);
    if (prefix == 0) {
      target.clear();
      return true;
    } else if (prefix < 0 || prefix - 1 > bytes.length - position) {
      throw createFieldError(name, "is longer than the rest of the chunk");
    }
    int start = position;
    position += (int) prefix - 1;
    target.set(bytes, start, position - start);
    if (asciiEnd <= start) {
      asciiEnd = ByteSearch.findNonAscii(bytes, start, bytes.length);
    }
    if (position <= asciiEnd) {
      return true;
    } else if (!Utf8Sequences.isValid(bytes, asciiEnd, position)) {
      throw createFieldError(name, "is not valid UTF-8");
    }
    return false;
  }

  private long readVarint(String name) {
    if (position < bytes.length && bytes[position] >= 0) {
      return bytes[position++];
    }
    long value = 0;
    for (int shift = 0; position < bytes.length; shift += 7) {
      byte next = bytes[position++];
      if (next == 0 || (shift == Long.SIZE - 1 && next != 1)) {
        throw createFieldError(name, "has a varint that exceeds 64 bits or its shortest form");
      }
      value |= (next & 0x7FL) << shift;
      if (next > 0) {
        return value;
      }
    }
    throw createFieldError(name, "is cut off by the end of the chunk");
  }

  private static InvalidInputException createFieldError(String name, String problem) {
    return new InvalidInputException("field \"" + name + "\" " + problem);
  }

  private ApiException createError(int status, int chunkNumber, int start, String problem) {
    return IngressErrors.createMessageError(
        status,
        messageNumber,
        "message %d (chunk %d, decompressed byte %d): %s"
            .formatted(messageNumber, chunkNumber, start, problem));
  }
}
