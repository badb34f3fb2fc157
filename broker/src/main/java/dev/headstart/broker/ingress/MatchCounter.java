package dev.headstart.broker.ingress;

import dev.headstart.core.message.Utf8Slice;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Counts a batch's messages per match, and allocates only for a new match. Not thread-safe. */
final class MatchCounter {
  /** Comparable, so that the hash table stays logarithmic under chosen collisions. */
  private static final class CountedMatch implements Comparable<CountedMatch> {
    byte[] bytes = {};
    int start;
    int end;
    int messageCount;

    CountedMatch setRange(byte[] newBytes, int offset, int length) {
      bytes = newBytes;
      start = offset;
      end = offset + length;
      return this;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof CountedMatch match
          && Arrays.equals(bytes, start, end, match.bytes, match.start, match.end);
    }

    @Override
    public int hashCode() {
      int hash = 0;
      for (int index = start; index < end; index++) {
        hash = 31 * hash + bytes[index];
      }
      return hash;
    }

    @Override
    public int compareTo(CountedMatch other) {
      return Arrays.compare(bytes, start, end, other.bytes, other.start, other.end);
    }
  }

  private final Map<CountedMatch, CountedMatch> matches = new HashMap<>();
  private final CountedMatch probe = new CountedMatch();
  private CountedMatch latest = new CountedMatch();

  /** {@code match} must not be empty. */
  void countMessage(Utf8Slice match) {
    probe.setRange(match.getBytes(), match.getOffset(), match.getLength());
    if (!probe.equals(latest)) {
      CountedMatch known = matches.get(probe);
      if (known == null) {
        byte[] name = Arrays.copyOfRange(probe.bytes, probe.start, probe.end);
        known = new CountedMatch().setRange(name, 0, name.length);
        matches.put(known, known);
      }
      latest = known;
    }
    latest.messageCount++;
  }

  /** Counts a message that has the previous one's match. */
  void countRepeatedMatch() {
    latest.messageCount++;
  }

  Map<String, Integer> getCounts() {
    Map<String, Integer> counts = new HashMap<>(2 * matches.size());
    for (CountedMatch match : matches.keySet()) {
      counts.put(new String(match.bytes, StandardCharsets.UTF_8), match.messageCount);
    }
    return Collections.unmodifiableMap(counts);
  }
}
