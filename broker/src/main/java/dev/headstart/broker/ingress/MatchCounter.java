package dev.headstart.broker.ingress;

import dev.headstart.core.message.Utf8Slice;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/** Counts a batch's messages per match. The first few matches cost no allocation per message. */
final class MatchCounter {
  private static final int MAX_CACHED_MATCHES = 8;

  private final byte[][] cachedNames = new byte[MAX_CACHED_MATCHES][];
  private final int[] cachedCounts = new int[MAX_CACHED_MATCHES];
  private final Map<String, Integer> otherCounts = new HashMap<>();
  private int cachedMatchCount;

  void countMessage(Utf8Slice match) {
    int start = match.getOffset();
    int end = start + match.getLength();
    for (int index = 0; index < cachedMatchCount; index++) {
      byte[] name = cachedNames[index];
      if (Arrays.equals(name, 0, name.length, match.getBytes(), start, end)) {
        cachedCounts[index]++;
        return;
      }
    }
    if (cachedMatchCount < MAX_CACHED_MATCHES) {
      cachedNames[cachedMatchCount] = Arrays.copyOfRange(match.getBytes(), start, end);
      cachedCounts[cachedMatchCount++] = 1;
    } else {
      otherCounts.merge(match.toString(), 1, Integer::sum);
    }
  }

  Map<String, Integer> getCounts() {
    Map<String, Integer> counts = new HashMap<>(otherCounts);
    for (int index = 0; index < cachedMatchCount; index++) {
      counts.put(new String(cachedNames[index], StandardCharsets.UTF_8), cachedCounts[index]);
    }
    return Collections.unmodifiableMap(counts);
  }
}
