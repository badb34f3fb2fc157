package dev.headstart.workload.trace;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Stands for {@code weight} messages, spread evenly until the match's next message line. */
public record MessageLine(
    long timeMs,
    String match,
    String player,
    String text,
    double weight,
    @Nullable String lang,
    Map<String, String> tags)
    implements TraceLine {

  /** Creates a line without a language and tags. */
  public MessageLine(long timeMs, String match, String player, String text, double weight) {
    this(timeMs, match, player, text, weight, null, Map.of());
  }

  public MessageLine withSchedule(long newTimeMs, double newWeight) {
    return new MessageLine(newTimeMs, match, player, text, newWeight, lang, tags);
  }

  public MessageLine withTags(Map<String, String> newTags) {
    return new MessageLine(timeMs, match, player, text, weight, lang, newTags);
  }
}
