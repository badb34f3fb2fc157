package dev.headstart.broker.shard;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** Selects the first {@code limit} elements, in order of name, after the name {@code after}. */
public record NamePage(String after, int limit) {
  public <T> List<T> selectElements(Stream<T> elements, Function<T, String> getName) {
    return elements
        .map(element -> Map.entry(getName.apply(element), element))
        .filter(entry -> entry.getKey().compareTo(after) > 0)
        .sorted(Map.Entry.comparingByKey())
        .limit(limit)
        .map(Map.Entry::getValue)
        .toList();
  }
}
