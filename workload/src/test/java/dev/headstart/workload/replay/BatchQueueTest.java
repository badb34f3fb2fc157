package dev.headstart.workload.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.client.Message;
import dev.headstart.client.MessageBatch;
import dev.headstart.workload.audit.Auditor;
import dev.headstart.workload.audit.SendLedger;
import dev.headstart.workload.trace.MessageLine;
import dev.headstart.workload.trace.MessageSpan;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class BatchQueueTest {
  @Property(seed = "1", tries = 50)
  void encodesEveryMessageOnceInBoundedSingleMatchBatches(
      @ForAll @Size(min = 1, max = 6) List<@IntRange(min = 1, max = 5000) Integer> counts)
      throws Exception {
    BatchQueue queue = new BatchQueue(() -> 0);
    for (int index = 0; index < counts.size(); index++) {
      queue.addRun(createRun("m\"" + index % 2, counts.get(index)), 100);
    }
    queue.finishInput();
    SendLedger ledger = new Auditor(1, Map.of()).getLedger();
    BatchEncoder encoder = new BatchEncoder(TextPool.loadTexts(null, 0));
    MessageBatch messages = new MessageBatch();
    Set<String> ids = new HashSet<>();
    for (BatchQueue.Batch batch = queue.takeBatch(); batch != null; batch = queue.takeBatch()) {
      assertThat(batch.messageCount).isBetween(1, BatchQueue.MAX_BATCH_MESSAGES);
      assertThat(batch.runs).extracting(run -> run.span().line().match()).containsOnly(batch.match);
      encoder.encodeBatch(batch, ledger.createBatch(0, batch.match, batch.messageCount), messages);
      for (Message message : messages.listMessages()) {
        assertThat(message).isEqualTo(new Message(batch.match, null, "⚽\n\\?", message.id(), null));
        ids.add(message.id());
      }
    }
    assertThat(ids).hasSize(counts.stream().mapToInt(count -> count).sum());
  }

  @Test
  void growsAReleasedBatchUntilAProducerTakesIt() throws InterruptedException {
    BatchQueue queue = new BatchQueue(() -> 0);
    queue.addRun(createRun("m", 5), 100);
    queue.releaseBatches(Long.MAX_VALUE);
    queue.addRun(createRun("m", 7), 100);
    BatchQueue.Batch first = queue.takeBatch();
    queue.addRun(createRun("m", 4), 1 << 20);
    queue.finishInput();
    assertThat(List.of(first, queue.takeBatch(), queue.takeBatch()))
        .extracting(batch -> batch.messageCount)
        .containsExactly(12, 3, 1);
  }

  /** Returns messages from 0.5 s to 2.5 s, whose text ends in an unpaired surrogate. */
  static MessageRun createRun(String match, int count) {
    return new MessageRun(
        new MessageSpan(new MessageLine(500, match, "", "⚽\n\\\ud83d", count), 2500, count, 0),
        0,
        count);
  }
}
