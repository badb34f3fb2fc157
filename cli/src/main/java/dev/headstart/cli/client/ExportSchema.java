package dev.headstart.cli.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.headstart.client.ScoredMessage;
import dev.headstart.core.Json;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Finds the fields and tags that occur only late in an export. DuckDB takes its columns from the
 * first records, and fails at any other field, so the first record must name them. Not thread-safe.
 */
final class ExportSchema {
  /** DuckDB 1.5 samples 20,480 records. */
  private static final int SAMPLE_COUNT = 20_000;

  /** From 200 names on, DuckDB reads the tags as a map, which takes any name. */
  private static final int MAX_TAG_COUNT = 256;

  private static final String TAGS = "tags";

  private static final List<Map.Entry<String, Predicate<ScoredMessage>>> OPTIONAL_FIELDS =
      List.of(
          Map.entry("player", record -> record.player() != null),
          Map.entry("id", record -> record.id() != null),
          Map.entry("time_ms", record -> record.timeMs() != null),
          Map.entry("score", record -> record.score() != null),
          Map.entry("error", record -> record.error() != null),
          Map.entry("key_score", record -> record.keyScore() != null),
          Map.entry("model", record -> record.model() != null),
          Map.entry("lang", record -> record.lang() != null),
          Map.entry(TAGS, record -> !record.tags().isEmpty()),
          Map.entry("retrying", ScoredMessage::retrying),
          Map.entry("unreadable", ScoredMessage::unreadable),
          Map.entry("lost", ScoredMessage::lost));

  private final Set<String> tagNames = new LinkedHashSet<>();
  private final Set<String> lateFields = new LinkedHashSet<>();
  private final Set<String> lateTags = new LinkedHashSet<>();
  private List<Map.Entry<String, Predicate<ScoredMessage>>> unseenFields = OPTIONAL_FIELDS;
  private long recordCount;

  void addRecord(ScoredMessage record) {
    boolean isLate = recordCount++ >= SAMPLE_COUNT;
    for (Map.Entry<String, Predicate<ScoredMessage>> field : unseenFields) {
      if (field.getValue().test(record)) {
        unseenFields = unseenFields.stream().filter(other -> !other.equals(field)).toList();
        if (isLate) {
          lateFields.add(field.getKey());
        }
      }
    }
    for (String name : record.tags().keySet()) {
      if (tagNames.size() < MAX_TAG_COUNT && tagNames.add(name) && isLate) {
        lateTags.add(name);
      }
    }
  }

  boolean hasLateNames() {
    return !lateFields.isEmpty() || !lateTags.isEmpty();
  }

  /** Returns {@code first}, the first record, with null for each late name. */
  ObjectNode declareLateNames(ScoredMessage first) {
    ObjectNode json = Json.decode(Json.encode(first), ObjectNode.class);
    lateFields.forEach(json::putNull);
    if (!lateFields.contains(TAGS)) {
      lateTags.forEach(name -> json.withObjectProperty(TAGS).putNull(name));
    }
    return json;
  }
}
