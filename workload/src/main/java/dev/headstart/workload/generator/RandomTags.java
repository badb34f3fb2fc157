package dev.headstart.workload.generator;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.message.Tags;
import dev.headstart.workload.trace.LineSource;
import dev.headstart.workload.trace.MessageLine;
import dev.headstart.workload.trace.TraceLine;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Gives each message line of a trace one value of each tag, drawn uniformly. Immutable. */
public final class RandomTags {
  private final Map<String, List<String>> valuesByName = new LinkedHashMap<>();
  private final long seed;

  /** Each of {@code definitions} is {@code NAME=VALUE,VALUE,...}. */
  public RandomTags(List<String> definitions, long seed) {
    this.seed = seed;
    for (String definition : definitions) {
      String[] parts = definition.split("=", 2);
      if (parts.length < 2
          || valuesByName.put(parts[0], List.of(parts[1].split(",", -1))) != null) {
        throw new InvalidInputException(
            "--tag must be NAME=VALUE,VALUE with a new name, such as team=home,away, found \""
                + definition
                + "\"");
      }
    }
    Tags.checkMap(drawTags(Map.of(), new SplittableRandom(seed)));
  }

  /** The result replaces a line's own tags of the same names, and closes {@code source}. */
  public LineSource wrapLines(LineSource source) {
    if (valuesByName.isEmpty()) {
      return source;
    }
    SplittableRandom random = new SplittableRandom(seed);
    return new LineSource() {
      @Override
      public @Nullable TraceLine readLine() {
        TraceLine line = source.readLine();
        return line instanceof MessageLine message
            ? message.withTags(drawTags(message.tags(), random))
            : line;
      }

      @Override
      public void close() {
        source.close();
      }
    };
  }

  private Map<String, String> drawTags(Map<String, String> ownTags, SplittableRandom random) {
    Map<String, String> tags = new LinkedHashMap<>(ownTags);
    valuesByName.forEach(
        (name, values) -> tags.put(name, values.get(random.nextInt(values.size()))));
    return tags;
  }
}
