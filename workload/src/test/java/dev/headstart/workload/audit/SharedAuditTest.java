package dev.headstart.workload.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.client.ScoredMessage;
import dev.headstart.workload.trace.MessageLine;
import dev.headstart.workload.trace.MessageSpan;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two parts send one trace line of ten messages, and each test plants one fault in the output. */
class SharedAuditTest {
  private static final long START_TIME_MS = 1_800_000_000_000L;

  private final SharedSender first = new SharedSender(START_TIME_MS, 0);
  private final SharedSender second = new SharedSender(START_TIME_MS, 1);
  private final ExpectedMessages expected =
      new ExpectedMessages(START_TIME_MS, (span, index, ownText) -> ownText, () -> {});
  private final Auditor auditor = new Auditor(1, Map.of(0, 0L), expected, Long.MAX_VALUE);
  private long offset;

  @BeforeEach
  void addLine() {
    expected.addLine(new MessageSpan(new MessageLine(0, "m", "p", "text", 10), 1000, 10, 100));
  }

  @Test
  void measuresEachMessageFromItsScheduledTimeWhicheverPartSentIt() {
    List<String> early = sendBatch(first, 0, 100, 5);
    List<String> late = sendBatch(second, 0, 105, 5);

    assertThat(
            Stream.concat(late.stream(), early.stream())
                .map(id -> emitRecord(id, "text") / 100_000))
        .containsExactly(5L, 6L, 7L, 8L, 9L, 0L, 1L, 2L, 3L, 4L);
    assertThat(findViolations(List.of())).isEmpty();
    assertThat(expected.countMissing()).isZero();
  }

  @Test
  void tellsLostMessagesFromRefusedOnes() {
    sendBatch(first, 0, 102, 3).forEach(id -> emitRecord(id, "text"));

    assertThat(findViolations(List.of(new NumberRange(100, 102), new NumberRange(105, 110))))
        .isEmpty();
    assertThat(findViolations(List.of(new NumberRange(104, 107))))
        .isEqualTo(Map.of(Violation.LOST, 5L, Violation.REFUSED_APPEARED, 1L));
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 10})
  void findsADuplicateBeforeAndAfterItsLineIsComplete(int count) {
    List<String> ids = sendBatch(second, 0, 100, count);
    ids.forEach(id -> emitRecord(id, "text"));

    assertThat(emitRecord(ids.get(1), "text")).isEqualTo(ShardAuditor.NOT_COUNTED);
    assertThat(auditor.finishAudit(List.of()).violations())
        .isEqualTo(Map.of(Violation.DUPLICATED, 1L));
  }

  @Test
  void findsAnAlteredTextOrId() {
    String id = sendBatch(second, 0, 100, 1).get(0);
    emitRecord(id, "other");
    emitRecord(id.substring(0, id.lastIndexOf('.')), "text");

    assertThat(auditor.finishAudit(List.of()).violations())
        .isEqualTo(Map.of(Violation.ALTERED, 2L));
  }

  @ParameterizedTest
  @CsvSource({"0, PRODUCER_ORDER", "1, ACKNOWLEDGEMENT_ORDER"})
  void findsSwappedBatches(int laterProducer, Violation violation) {
    String earlier = sendBatch(second, 0, 100, 1).get(0);
    emitRecord(sendBatch(second, laterProducer, 101, 1).get(0), "text");
    emitRecord(earlier, "text");

    assertThat(auditor.finishAudit(List.of()).violations()).isEqualTo(Map.of(violation, 1L));
  }

  @Test
  void findsSwappedMessagesOfOneBatch() {
    List<String> ids = sendBatch(second, 0, 100, 2);
    emitRecord(ids.get(1), "text");
    emitRecord(ids.get(0), "text");

    assertThat(auditor.finishAudit(List.of()).violations())
        .isEqualTo(Map.of(Violation.PRODUCER_ORDER, 1L));
  }

  @Test
  void acceptsConcurrentBatchesInEitherOrder() {
    SharedSender.Batch earlier = second.createBatch(0);
    emitRecord(sendBatch(second, 1, 101, 1).get(0), "text");
    emitRecord(earlier.getIdPrefix(100) + 0, "text");

    assertThat(auditor.finishAudit(List.of()).violations()).isEmpty();
  }

  private Map<Violation, Long> findViolations(List<NumberRange> refused) {
    return auditor
        .finishAudit(List.of())
        .mergeWith(
            AuditResult.compareRanges(
                0, expected.listMissing(), refused, /* hasAllOutcomes= */ true))
        .violations();
  }

  private static List<String> sendBatch(
      SharedSender sender, int producer, long firstNumber, int count) {
    SharedSender.Batch batch = sender.createBatch(producer);
    String prefix = batch.getIdPrefix(firstNumber);
    List<String> ids =
        Stream.generate(() -> prefix + batch.addMessage("p", "text", 0)).limit(count).toList();
    sender.recordOutcome(batch, /* isAcknowledged= */ true);
    return ids;
  }

  private long emitRecord(String id, String text) {
    ScoredMessage record =
        new ScoredMessage(0, offset, "m", "p", id, null, text, 0.5f, null, ++offset, 0.5);
    return auditor.getShardAuditor(0).checkRecord(record, 0);
  }
}
