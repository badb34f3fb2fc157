package dev.headstart.client;

import java.io.IOException;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Each shard's next offset, with a {@code received_ms} that no earlier record exceeded. {@link
 * #toString} is the value of {@code from}. Not thread-safe.
 */
public final class ScorePosition {
  private static final Pattern ENTRY = Pattern.compile("(\\d{1,9}):(\\d{1,18})(?:@(\\d{1,18}))?");

  private final Map<Integer, Long> offsets = new TreeMap<>();
  private final Map<Integer, Long> timesMs = new TreeMap<>();

  ScorePosition() {}

  /** Parses a list such as {@code 0:18,1:43@1799412907123}. */
  static ScorePosition parse(String text) throws IOException {
    ScorePosition position = new ScorePosition();
    for (String entry : text.split(",", -1)) {
      Matcher parts = ENTRY.matcher(entry);
      if (!parts.matches()) {
        throw new IOException("expected a list of offsets, found \"" + text + "\"");
      }
      Integer shard = Integer.valueOf(parts.group(1));
      position.offsets.put(shard, Long.valueOf(parts.group(2)));
      if (parts.group(3) != null) {
        position.timesMs.put(shard, Long.valueOf(parts.group(3)));
      }
    }
    return position;
  }

  /** Returns the shard's next offset, or 0 if the position lacks the shard. */
  public long getOffset(int shard) {
    return offsets.getOrDefault(shard, 0L);
  }

  /** Returns the time of the shard's entry, unless the broker has sent none. */
  public OptionalLong findTimeMs(int shard) {
    Long timeMs = timesMs.get(shard);
    return timeMs == null ? OptionalLong.empty() : OptionalLong.of(timeMs);
  }

  /** Moves the entry of the message's shard to the offset after {@code message}. */
  public void advancePast(ScoredMessage message) {
    offsets.put(message.shard(), message.offset() + 1);
    Long receivedMs = message.receivedMs();
    Long timeMs = timesMs.get(message.shard());
    if (receivedMs != null && timeMs != null && receivedMs > timeMs) {
      timesMs.put(message.shard(), receivedMs);
    }
  }

  void setEntry(int shard, long offset, long timeMs) {
    offsets.put(shard, offset);
    timesMs.put(shard, timeMs);
  }

  /** Raises each entry to that of {@code other}, but no offset above its {@code endOffsets}. */
  void advanceTo(ScorePosition other, Map<Integer, Long> endOffsets) {
    raiseOffsets(other, endOffsets);
    other.timesMs.forEach((shard, timeMs) -> timesMs.merge(shard, timeMs, Math::max));
  }

  /** Is like {@link #advanceTo}, but keeps the times. */
  void raiseOffsets(ScorePosition other, Map<Integer, Long> endOffsets) {
    other.offsets.forEach(
        (shard, offset) ->
            offsets.merge(
                shard, Math.min(offset, endOffsets.getOrDefault(shard, offset)), Math::max));
  }

  boolean isEmpty() {
    return offsets.isEmpty();
  }

  boolean hasReached(Map<Integer, Long> endOffsets) {
    return endOffsets.entrySet().stream()
        .allMatch(end -> getOffset(end.getKey()) >= end.getValue());
  }

  Map<Integer, Long> copyOffsets() {
    return new TreeMap<>(offsets);
  }

  String formatEntry(int shard) {
    return shard
        + ":"
        + getOffset(shard)
        + (timesMs.containsKey(shard) ? "@" + timesMs.get(shard) : "");
  }

  @Override
  public String toString() {
    return offsets.keySet().stream().map(this::formatEntry).collect(Collectors.joining(","));
  }
}
