package dev.headstart.system.fault;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Counts the violations of each promise, and keeps the first examples. Thread-safe. */
final class Violations {
  private static final int MAX_EXAMPLE_COUNT = 3;

  private final Map<Promise, Summary> summaries = new EnumMap<>(Promise.class);

  record Summary(long count, List<String> examples) {}

  Violations() {}

  Violations(Map<Promise, Summary> initialSummaries) {
    summaries.putAll(initialSummaries);
  }

  synchronized void addViolation(Promise promise, String example) {
    Summary previous = summaries.getOrDefault(promise, new Summary(0, List.of()));
    List<String> examples =
        Stream.concat(previous.examples().stream(), Stream.of(example))
            .limit(MAX_EXAMPLE_COUNT)
            .toList();
    summaries.put(promise, new Summary(previous.count() + 1, examples));
  }

  synchronized Map<Promise, Summary> getSummaries() {
    return new EnumMap<>(summaries);
  }
}
