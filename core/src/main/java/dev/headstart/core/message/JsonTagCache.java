package dev.headstart.core.message;

import dev.headstart.core.codec.ByteSearch;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The encodings of the short tag objects that one body has had, by their JSON bytes. A body usually
 * repeats a few, and a hit replaces their parsing and their checks (journal/series-by-tag.md). An
 * entry is never replaced, so tags that never repeat cost a bounded number of objects. Not
 * thread-safe.
 */
final class JsonTagCache {
  private static final int SLOT_BITS = 10;
  private static final int MAX_JSON_BYTES = 160;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  @SuppressWarnings("ArrayRecordComponent") // Entries are never compared.
  private record CacheEntry(int start, int end, byte[] encoded) {}

  private final byte[] body;
  private final int bodyEnd;
  private final @Nullable CacheEntry[] entries = new CacheEntry[1 << SLOT_BITS];

  // Of the latest lookup.
  private int slot;
  private int start;
  private int end;

  JsonTagCache(byte[] body, int bodyEnd) {
    this.body = body;
    this.bodyEnd = bodyEnd;
  }

  /**
   * If the object at {@code objectStart} is known, points {@code target} at its encoding and
   * returns the index after it. Otherwise returns -1.
   */
  int findTags(int objectStart, Utf8Slice target) {
    int limit = objectStart + Math.min(MAX_JSON_BYTES, bodyEnd - objectStart);
    start = objectStart;
    end = Math.min(limit, ByteSearch.findAscii(body, start, limit, '}') + 1);
    long hash = ByteSearch.readWord(body, Math.max(start, end - Long.BYTES), end);
    for (int index = start; index < end - Long.BYTES; index += Long.BYTES) {
      hash = Long.rotateLeft(hash * HASH_MULTIPLIER, 29) ^ ByteSearch.readWord(body, index, end);
    }
    slot = (int) ((hash * HASH_MULTIPLIER) >>> (Long.SIZE - SLOT_BITS));
    CacheEntry entry = entries[slot];
    if (entry == null || !Arrays.equals(body, entry.start, entry.end, body, start, end)) {
      return -1;
    }
    target.set(entry.encoded, 0, entry.encoded.length);
    return end;
  }

  /** Adds the object of the latest {@link #findTags}, unless it is long or a string has a brace. */
  void addTags(int objectEnd, Utf8Slice encoded) {
    if (objectEnd == end && entries[slot] == null && encoded.isPresent()) {
      int offset = encoded.getOffset();
      entries[slot] =
          new CacheEntry(
              start,
              end,
              Arrays.copyOfRange(encoded.getBytes(), offset, offset + encoded.getLength()));
    }
  }
}
