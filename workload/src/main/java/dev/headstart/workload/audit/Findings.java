package dev.headstart.workload.audit;

import dev.headstart.client.ScoredMessage;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Counts violations, and keeps a description of the first few of each kind. Thread-safe. */
final class Findings {
  private static final int MAX_EXAMPLES_PER_KIND = 3;

  private final Map<Violation, Long> counts = new EnumMap<>(Violation.class);
  private final List<String> examples = new ArrayList<>();

  void addViolation(Violation kind, ScoredMessage message, String detail) {
    addViolations(
        kind, 1, "shard " + message.shard() + ", offset " + message.offset() + ": " + detail);
  }

  void addViolations(Violation kind, NumberRange range) {
    addViolations(
        kind,
        range.end() - range.start(),
        "the trace's messages " + range.start() + " to " + (range.end() - 1));
  }

  synchronized void addViolations(Violation kind, long count, String detail) {
    if (counts.merge(kind, count, Long::sum) - count < MAX_EXAMPLES_PER_KIND) {
      examples.add(kind.name().toLowerCase(Locale.ROOT) + ": " + detail);
    }
  }

  synchronized Map<Violation, Long> getCounts() {
    return Map.copyOf(counts);
  }

  synchronized List<String> getExamples() {
    return List.copyOf(examples);
  }
}
