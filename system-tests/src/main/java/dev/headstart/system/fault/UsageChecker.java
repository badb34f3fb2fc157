package dev.headstart.system.fault;

import com.fasterxml.jackson.databind.JsonNode;
import dev.headstart.core.Json;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;

/** Checks GET /v1/usage against the records and the refusals that clients saw. Thread-safe. */
final class UsageChecker {
  private static final long POLL_INTERVAL_MS = 1000;
  private static final long POLLED_RANGE_MS = 20_000;
  private static final double CORE_SECONDS_TOLERANCE = 0.01;

  private final Violations violations;
  private final Queue<JsonNode> lines = new ConcurrentLinkedQueue<>();

  UsageChecker(Violations violations) {
    this.violations = violations;
  }

  /** Collects the usage of the last seconds from each broker in turn, until interrupted. */
  void pollUsage(BrokerPool brokers, RecordTotals totals, List<RecordedTenant> readers)
      throws InterruptedException {
    for (int pollCount = 0; ; pollCount++) {
      long endMs = totals.getEndMs();
      if (endMs > 0) {
        RecordedTenant reader = readers.get(pollCount / brokers.getBrokerCount() % readers.size());
        fetchLines(brokers, brokers.chooseBroker(pollCount), reader, endMs - POLLED_RANGE_MS, endMs)
            .ifPresent(answer -> answer.forEach(line -> addLine(reader, line)));
      }
      Thread.sleep(POLL_INTERVAL_MS);
    }
  }

  void addLine(RecordedTenant reader, JsonNode line) {
    if (reader != RecordedTenant.DEFAULT
        && !line.path("tenant").asText().equals(reader.getName())) {
      violations.addViolation(Promise.TENANT_ISOLATION, reader + " read the usage " + line);
    }
    lines.add(line);
  }

  /** Reads the whole run and its two halves from {@code broker}, and returns the former. */
  List<JsonNode> readTotals(BrokerPool brokers, int broker, RecordTotals totals)
      throws InterruptedException {
    long endMs = totals.getEndMs();
    long startMs = totals.sumIntervals(1000, RecordTotals.BY_MATCH).firstKey().startMs();
    long middleMs = (startMs + endMs) / 2000 * 1000;
    // A refusal can precede the first record.
    long fromMs = startMs - 600_000;
    List<JsonNode> whole = awaitLines(brokers, broker, fromMs, endMs);
    List<JsonNode> parts = new ArrayList<>(awaitLines(brokers, broker, fromMs, middleMs));
    parts.addAll(awaitLines(brokers, broker, middleMs, endMs));
    lines.addAll(whole);
    lines.addAll(parts);
    checkSums(whole, parts);
    return whole;
  }

  void checkSums(List<JsonNode> whole, List<JsonNode> parts) {
    for (RecordedTenant tenant : RecordedTenant.values()) {
      for (String field : List.of("accepted", "refused", "core_seconds")) {
        if (Math.abs(sumField(whole, tenant, field) - sumField(parts, tenant, field))
            > CORE_SECONDS_TOLERANCE) {
          violations.addViolation(
              Promise.EXACT_USAGE, field + " of " + parts + " does not add up to " + whole);
        }
      }
      if (whole.stream().filter(line -> isLineOf(line, tenant)).count() != 1) {
        violations.addViolation(
            Promise.EXACT_USAGE, "expected one line of " + tenant + ": " + whole);
      }
    }
  }

  /** Every line that was ever read must count the records of its range, which are all known now. */
  void checkAccepted(RecordTotals totals) {
    NavigableMap<RecordTotals.Key, RecordTotals.Sums> sums =
        totals.sumIntervals(1000, RecordTotals.BY_MATCH);
    for (JsonNode line : lines) {
      long expectedCount =
          sums.entrySet().stream()
              .filter(
                  entry ->
                      entry.getKey().startMs() >= line.path("from_ms").asLong()
                          && entry.getKey().startMs() < line.path("to_ms").asLong()
                          && isLineOf(line, RecordedTenant.findOwner(entry.getKey().match())))
              .mapToLong(entry -> entry.getValue().count())
              .sum();
      if (line.path("accepted").asLong() != expectedCount) {
        violations.addViolation(Promise.EXACT_USAGE, "expected " + expectedCount + ": " + line);
      }
    }
  }

  /** An attempt without an answer may have been refused, so it widens the expected range. */
  void checkRefused(List<JsonNode> whole, Collection<Batch> batches) {
    for (RecordedTenant tenant : RecordedTenant.values()) {
      long minCount = 0;
      long maxCount = 0;
      for (Batch batch : batches) {
        List<Integer> statuses = batch.getOutcome().listStatuses();
        if (statuses.contains(429) || statuses.contains(0) || statuses.contains(503)) {
          BatchContent content = batch.getContent();
          long count =
              IntStream.range(0, content.messageCount())
                  .mapToObj(index -> BatchContent.getMatch(content.getKey(index)))
                  .filter(match -> RecordedTenant.findOwner(match) == tenant)
                  .count();
          minCount += statuses.contains(429) ? count : 0;
          maxCount += count;
        }
      }
      double count = sumField(whole, tenant, "refused");
      if (count < minCount || count > maxCount) {
        violations.addViolation(
            Promise.EXACT_USAGE,
            "expected %d to %d refusals of %s: %s".formatted(minCount, maxCount, tenant, whole));
      }
    }
  }

  private static boolean isLineOf(JsonNode line, RecordedTenant tenant) {
    return line.path("tenant").asText().equals(tenant.getName());
  }

  private static double sumField(List<JsonNode> answer, RecordedTenant tenant, String field) {
    return answer.stream()
        .filter(line -> isLineOf(line, tenant))
        .mapToDouble(line -> line.path(field).asDouble())
        .sum();
  }

  private static List<JsonNode> awaitLines(BrokerPool brokers, int broker, long fromMs, long toMs)
      throws InterruptedException {
    for (; ; Thread.sleep(POLL_INTERVAL_MS)) {
      Optional<List<JsonNode>> answer =
          fetchLines(brokers, broker, RecordedTenant.DEFAULT, fromMs, toMs)
              .filter(all -> all.stream().allMatch(line -> line.path("to_ms").asLong() == toMs));
      if (answer.isPresent()) {
        return answer.get();
      }
    }
  }

  private static Optional<List<JsonNode>> fetchLines(
      BrokerPool brokers, int broker, RecordedTenant reader, long fromMs, long toMs)
      throws InterruptedException {
    List<JsonNode> answer = new ArrayList<>();
    String path = "/v1/usage?from_ms=" + fromMs + "&to_ms=" + toMs;
    int status =
        brokers.readLines(broker, reader, path, line -> answer.add(Json.MAPPER.readTree(line)));
    return status == 200 ? Optional.of(answer) : Optional.empty();
  }
}
