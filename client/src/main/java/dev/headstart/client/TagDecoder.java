package dev.headstart.client;

import dev.headstart.core.io.DurableFiles;
import dev.headstart.core.message.Tags;
import dev.headstart.core.message.Utf8Slice;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decodes the tags of a stream's records. Equal tags usually share one map. Not thread-safe. */
final class TagDecoder {
  private static final int CACHE_SIZE = 1024;

  @SuppressWarnings("ArrayRecordComponent") // Entries are never compared.
  private record CacheEntry(byte[] encoded, Map<String, String> tags) {}

  private @Nullable CacheEntry[] cache = {};

  Map<String, String> decodeTags(Utf8Slice encoded) {
    if (!encoded.isPresent()) {
      return Map.of();
    }
    if (cache.length == 0) {
      cache = new CacheEntry[CACHE_SIZE];
    }
    byte[] bytes = encoded.getBytes();
    int start = encoded.getOffset();
    int end = start + encoded.getLength();
    int slot = DurableFiles.computeChecksum(bytes, start, end - start) & (CACHE_SIZE - 1);
    CacheEntry entry = cache[slot];
    if (entry == null
        || !Arrays.equals(entry.encoded, 0, entry.encoded.length, bytes, start, end)) {
      entry = new CacheEntry(Arrays.copyOfRange(bytes, start, end), Tags.decodeMap(encoded));
      cache[slot] = entry;
    }
    return entry.tags;
  }
}
