package dev.headstart.workload.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.client.ScoredMessage;
import dev.headstart.core.message.ShardHash;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Plants each kind of fault, and expects exactly its violation. */
class AuditorTest {
  private Auditor auditor = new Auditor(1, Map.of(0, 0L));
  private final List<ScoredMessage> output = new ArrayList<>();

  @Property(seed = "1", tries = 100)
  void acceptsAnyInterleavingOfConcurrentBatches(@ForAll Random random) {
    auditor = new Auditor(1, Map.of(0, 0L));
    output.clear();
    for (int round = 0; round < 5; round++) {
      List<SentBatch> batches = List.of(sendBatch(0, 3), sendBatch(1, 3), sendBatch(2, 3));
      // Each batch occurs four times: three records and, at a random step, its acknowledgement.
      List<Integer> steps = new ArrayList<>(IntStream.range(0, 12).boxed().toList());
      Collections.shuffle(steps, random);
      for (int step : steps) {
        SentBatch batch = batches.get(step % 3);
        if (step < 3) {
          auditor.getLedger().recordAcknowledgement(batch);
        } else {
          emitRecords(batch, batch.seenCount.get());
        }
      }
      emitRecord(createRecord("another-producer", "text", 0.25f));
      assertThat(batches)
          .allMatch(batch -> auditor.getLedger().findOpenBatch(batch.number) == null);
    }
    AuditResult result =
        auditor.finishAudit(List.of((shard, offset, count) -> Optional.of(output)));
    assertThat(result.violations()).isEmpty();
    assertThat(result.acknowledged()).isEqualTo(45);
    assertThat(result.recheckedRecords()).isEqualTo(50);
  }

  @Test
  void detectsALostMessageButNotOneWithAnUnknownOutcome() {
    emitRecords(saveBatch(0, 3), 0, 2);
    sendBatch(1, 5);
    assertViolations(Violation.LOST, 1);
  }

  @Test
  void detectsDuplicatesBeforeAndAfterABatchIsForgotten() {
    emitRecords(saveBatch(0, 2), 0, 0, 1, 1);
    assertViolations(Violation.DUPLICATED, 2);
  }

  @Test
  void detectsReorderingWithinABatch() {
    emitRecords(saveBatch(0, 3), 0, 2, 1);
    assertViolations(Violation.PRODUCER_ORDER, 1);
  }

  @Test
  void detectsReorderedBatchesOfOneProducer() {
    SentBatch first = saveBatch(0, 1);
    emitRecords(saveBatch(0, 1), 0);
    emitRecords(first, 0);
    assertViolations(Violation.PRODUCER_ORDER, 1);
  }

  @Test
  void detectsAMessageThatPrecedesOneAcknowledgedBeforeItWasSent() {
    SentBatch first = saveBatch(0, 1);
    emitRecords(saveBatch(1, 1), 0);
    emitRecords(first, 0);
    assertViolations(Violation.ACKNOWLEDGEMENT_ORDER, 1);
  }

  @Test
  void detectsASecondConsumerThatSeesAnotherOrder() {
    emitRecords(saveBatch(0, 2), 0, 1);
    AuditResult result =
        auditor.finishAudit(
            List.of(
                (shard, offset, count) -> Optional.of(List.of(output.get(1), output.get(0))),
                (shard, offset, count) -> Optional.empty()));
    assertThat(result.violations()).isEqualTo(Map.of(Violation.CONSUMER_ORDER, 1L));
    assertThat(result.toReportAudit().reordered()).isEqualTo(1);
  }

  @Test
  void detectsRefusedMessagesThatAppearBeforeOrAfterTheRefusal() {
    SentBatch batch = sendBatch(0, 2);
    emitRecords(batch, 0);
    auditor.getLedger().recordRefusal(batch);
    emitRecords(batch, 1);
    assertViolations(Violation.REFUSED_APPEARED, 2);
  }

  @Test
  void detectsChangedTextsInventedIdsAndScoresOutOfRange() {
    SentBatch batch = saveBatch(0, 2);
    emitRecord(createRecord(batch.getIdPrefix() + 0, "changed", 0.5f));
    emitRecord(createRecord(batch.getIdPrefix() + 7, "text", 0.5f));
    emitRecord(createRecord(batch.getIdPrefix() + 1, "text", 1.5f));
    assertViolations(Violation.ALTERED, 3);
  }

  @Test
  void detectsAnOffsetGap() {
    emitState(1, 1, 0.5);
    assertViolations(Violation.OFFSET, 1);
  }

  @Test
  void detectsAKeySequenceGap() {
    emitState(0, 1, 0.5);
    emitState(1, 3, 0.5);
    emitState(2, 4, 0.5);
    assertViolations(Violation.KEY_SEQUENCE, 1);
  }

  @Test
  void acceptsTheRestartOfAKeyOnlyAfterItWasIdleForTheRetention() {
    auditor = new Auditor(1, Map.of(0, 0L), null, 60_000);
    long[] receivedTimesMs = {1_000_000, 1_060_000, 1_119_999};
    for (int offset = 0; offset < receivedTimesMs.length; offset++) {
      emitRecord(
          new ScoredMessage(
              0,
              offset,
              "m",
              "p",
              null,
              null,
              "",
              0.5f,
              null,
              1,
              0.5,
              receivedTimesMs[offset],
              null,
              null));
    }
    assertViolations(Violation.KEY_SEQUENCE, 1);
  }

  @Test
  void detectsAWrongKeyScoreOfAKeyThatPredatesTheAudit() {
    auditor = new Auditor(1, Map.of(0, 100L));
    emitState(100, 140, 0.1);
    emitState(101, 141, 0.104);
    emitState(102, 142, 0.104);
    assertViolations(Violation.KEY_SCORE, 1);
  }

  @Test
  void detectsAKeyInTheWrongShard() {
    int shardCount =
        IntStream.range(2, 99)
            .filter(count -> ShardHash.getShard("m", "p", count) != 0)
            .findFirst()
            .orElseThrow();
    auditor = new Auditor(shardCount, Map.of(0, 0L));
    emitState(0, 1, 0.5);
    assertViolations(Violation.WRONG_SHARD, 1);
  }

  @Test
  void anErrorRecordIsDeliveredButNotScored() {
    SentBatch batch = saveBatch(0, 2);
    assertThat(emitRecord(createRecord(batch.getIdPrefix() + 0, "text", null)))
        .isEqualTo(ShardAuditor.NOT_COUNTED);
    assertThat(emitRecord(createRecord(batch.getIdPrefix() + 1, "text", 0.5f)))
        .isEqualTo(1_000_000);
    assertThat(auditor.finishAudit(List.of()).violations()).isEmpty();
  }

  @Test
  void aStallExcludesTheTimeInWhichNothingWasDue() {
    SentBatch batch = saveBatch(0, 2);
    emitRecords(batch, 0);
    auditor
        .getShardAuditor(0)
        .checkRecord(createRecord(batch.getIdPrefix() + 1, "text", 0.5f), 1_300_000);
    assertThat(auditor.finishAudit(List.of()).longestStallsMs()).isEqualTo(Map.of(0, 300L));
  }

  @Test
  void aStallCountsIfAnotherProducersRecordEndsIt() {
    SentBatch batch = saveBatch(0, 2);
    emitRecords(batch, 0);
    ScoredMessage foreign = createRecord("foreign", "text", 0.5f);
    output.add(foreign);
    auditor.getShardAuditor(0).checkRecord(foreign, 1_300_000);
    auditor
        .getShardAuditor(0)
        .checkRecord(createRecord(batch.getIdPrefix() + 1, "text", 0.5f), 1_301_000);
    assertThat(auditor.finishAudit(List.of()).longestStallsMs()).isEqualTo(Map.of(0, 300L));
  }

  @Test
  void keepsAnEmptyPlayerApartFromAnAbsentOne() {
    emitRecord(new ScoredMessage(0, 0, "m", "", null, null, "", 0.5f, null, 1, 0.5));
    emitRecord(new ScoredMessage(0, 1, "m", null, null, null, "", -0.5f, null, 1, -0.5));

    assertThat(auditor.finishAudit(List.of()).violations()).isEmpty();
  }

  private void assertViolations(Violation kind, long expectedCount) {
    AuditResult result = auditor.finishAudit(List.of());
    assertThat(result.violations()).isEqualTo(Map.of(kind, expectedCount));
    assertThat(result.toReportAudit().countViolations()).isEqualTo(expectedCount);
  }

  /** Sends messages of one key, scheduled one second apart. */
  private SentBatch sendBatch(int producer, int size) {
    SentBatch batch = auditor.getLedger().createBatch(producer, "m", size);
    for (int index = 0; index < size; index++) {
      batch.addMessage("p", "text", index * 1_000_000L);
    }
    auditor.getLedger().recordSend(batch);
    return batch;
  }

  private SentBatch saveBatch(int producer, int size) {
    SentBatch batch = sendBatch(producer, size);
    auditor.getLedger().recordAcknowledgement(batch);
    return batch;
  }

  private void emitRecords(SentBatch batch, int... indexes) {
    for (int index : indexes) {
      emitRecord(createRecord(batch.getIdPrefix() + index, "text", index / 10f));
    }
  }

  private void emitState(long offset, long keySequence, double keyScore) {
    emitRecord(
        new ScoredMessage(0, offset, "m", "p", null, null, "", 0.5f, null, keySequence, keyScore));
  }

  private long emitRecord(ScoredMessage message) {
    output.add(message);
    return auditor.getShardAuditor(0).checkRecord(message, 0);
  }

  /** Returns the next record, with a correct offset and key state. */
  private ScoredMessage createRecord(String id, String text, Float score) {
    Double keyScore = output.isEmpty() ? null : output.get(output.size() - 1).keyScore();
    if (score != null) {
      keyScore =
          keyScore == null
              ? score.doubleValue()
              : keyScore + Math.max(0.01, 1.0 / (output.size() + 1)) * (score - keyScore);
    }
    return new ScoredMessage(
        0,
        output.size(),
        "m",
        "p",
        id,
        null,
        text,
        score,
        score == null ? "failed" : null,
        output.size() + 1,
        keyScore);
  }
}
