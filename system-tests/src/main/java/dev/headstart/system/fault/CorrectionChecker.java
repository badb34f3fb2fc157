package dev.headstart.system.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.core.Json;
import dev.headstart.scorer.Scorer;
import dev.headstart.scorer.Scorers;
import dev.headstart.system.worker.FaultyScorerProvider;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks that each scorable text of one shard gets its score exactly once: in its record, or in a
 * correction. It recomputes every score. Thread-safe.
 */
final class CorrectionChecker {
  private static final long RETRY_DELAY_MS = 100;

  private final int shard;
  private final Violations violations;
  private final Scorer scorer = Scorers.load("paced", Map.of("wait_ms", "0"));
  private final Map<Long, OutputRecord> parkedByOffset = new HashMap<>();
  private final Map<Long, OutputRecord> correctionsByOffset = new HashMap<>();
  private final List<Correction> corrections = new ArrayList<>();

  private record Correction(String line, RecordedTenant owner) {}

  CorrectionChecker(int shard, Violations violations) {
    this.shard = shard;
    this.violations = violations;
  }

  synchronized void addRecord(OutputRecord record) {
    if (record.retrying()) {
      parkedByOffset.put(record.offset(), record);
    } else if (record.hasError() ? isScorable(record) : !hasCorrectScore(record)) {
      violations.addViolation(Promise.VALID_SCORE, record.toString());
    }
  }

  /** Follows the stream across the brokers, until the thread is interrupted. */
  void followCorrections(BrokerPool brokers) throws InterruptedException {
    String[] position = {"earliest"};
    for (int attemptCount = 0; ; attemptCount++) {
      brokers.readLines(
          brokers.chooseBroker(shard + attemptCount),
          RecordedTenant.DEFAULT,
          "/v1/corrections?shard=" + shard + "&from=" + position[0],
          line -> {
            long id = Json.MAPPER.readTree(line).path("correction_id").asLong();
            addCorrection(line);
            position[0] = shard + ":" + (id + 1);
          });
      Thread.sleep(RETRY_DELAY_MS);
    }
  }

  synchronized void addCorrection(byte[] line) throws IOException {
    OutputRecord correction = OutputRecord.parseLine(line, 0, line.length);
    corrections.add(
        new Correction(new String(line, UTF_8), RecordedTenant.findOwner(correction.match())));
    if (correctionsByOffset.put(correction.offset(), correction) != null) {
      violations.addViolation(Promise.ONE_CORRECTION, "repeated: " + correction);
    }
  }

  void awaitCorrections() throws InterruptedException {
    while (!listUncorrected().isEmpty()) {
      Thread.sleep(RETRY_DELAY_MS);
    }
  }

  synchronized int getCorrectionCount() {
    return corrections.size();
  }

  /** Compares the corrections with the parked records, after the whole output was read. */
  synchronized void checkCorrections() {
    listUncorrected()
        .forEach(record -> violations.addViolation(Promise.ONE_CORRECTION, "missing: " + record));
    for (OutputRecord correction : correctionsByOffset.values()) {
      OutputRecord record = parkedByOffset.get(correction.offset());
      if (record == null
          || !isScorable(record)
          || !listEchoedFields(record).equals(listEchoedFields(correction))
          || !hasCorrectScore(correction)) {
        violations.addViolation(Promise.ONE_CORRECTION, correction + " corrects " + record);
      }
    }
  }

  /** Reads all corrections again from {@code broker}, with the token of {@code tenant}. */
  void rereadCorrections(BrokerPool brokers, int broker, RecordedTenant tenant)
      throws InterruptedException {
    String path = "/v1/corrections?follow=false&from=earliest&shard=" + shard;
    List<String> lines = new ArrayList<>();
    while (brokers.readLines(broker, tenant, path, line -> lines.add(new String(line, UTF_8)))
        != 200) {
      lines.clear();
      Thread.sleep(RETRY_DELAY_MS);
    }
    compareLines(lines, tenant);
  }

  synchronized void compareLines(List<String> lines, RecordedTenant tenant) {
    List<String> expected =
        corrections.stream()
            .filter(correction -> tenant == RecordedTenant.DEFAULT || correction.owner() == tenant)
            .map(Correction::line)
            .toList();
    if (!lines.equals(expected)) {
      violations.addViolation(
          tenant == RecordedTenant.DEFAULT ? Promise.ONE_CORRECTION : Promise.TENANT_ISOLATION,
          "%s read %d corrections of shard %d, expected %d; unexpected: %s"
              .formatted(
                  tenant,
                  lines.size(),
                  shard,
                  expected.size(),
                  lines.stream().filter(line -> !expected.contains(line)).limit(1).toList()));
    }
  }

  private synchronized List<OutputRecord> listUncorrected() {
    return parkedByOffset.values().stream()
        .filter(record -> isScorable(record) && !correctionsByOffset.containsKey(record.offset()))
        .toList();
  }

  private static boolean isScorable(OutputRecord record) {
    return Arrays.stream(FaultyScorerProvider.Fault.values())
        .noneMatch(fault -> fault.getText().equals(record.text()));
  }

  private boolean hasCorrectScore(OutputRecord record) {
    return (float) record.score() == scorer.score(List.of(record.text()))[0];
  }

  private static List<Object> listEchoedFields(OutputRecord record) {
    return List.of(
        record.shard(),
        record.receivedMs(),
        record.match(),
        record.player(),
        record.id(),
        record.text(),
        record.language(),
        record.tags(),
        record.keySequence());
  }
}
