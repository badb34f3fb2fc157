package dev.headstart.connect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.client.BatchLengths;
import dev.headstart.client.LatencyBaseline;
import dev.headstart.client.Rejections;
import dev.headstart.client.RequestRejectedException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs competing and crashing tasks against a model of a broker whose batches span two shards. */
class MessageForwarderTest {
  private final List<SinkRecord> log = new ArrayList<>();
  private final List<List<String>> shards = List.of(new ArrayList<>(), new ArrayList<>());
  private final long[] appendedSequences = new long[2];
  private final Set<Long> deadOffsets = ConcurrentHashMap.newKeySet();
  private final Random faults = new Random(1);
  private boolean injectsFaults = true;
  private long latestSequence;
  private String latestBody = "";
  private long recordedEndOffset;
  private long committedOffset;

  @Property(seed = "16", tries = 40, shrinking = ShrinkingMode.OFF)
  void savesEachValidRecordOnceAndInOrder(@ForAll long seed) throws InterruptedException {
    MessageForwarderTest model = new MessageForwarderTest();
    Random random = new Random(seed);
    model.faults.setSeed(seed);
    for (long offset = 0; model.log.size() < 600; offset += 1 + random.nextInt(2)) {
      int kind = random.nextInt(40);
      model.appendRecord(
          offset, kind == 0 ? "invalid" : formatMessage((kind == 1 ? "limit" : "") + offset));
    }

    model.runTasks(3, random);

    List<String> values = model.log.stream().map(record -> (String) record.value()).toList();
    for (int shard = 0; shard < 2; shard++) {
      int shardIndex = shard;
      assertThat(model.shards.get(shard))
          .containsExactlyElementsOf(
              values.stream()
                  .filter(value -> isValid(value) && getShard(value) == shardIndex)
                  .toList());
    }
    assertThat(model.deadOffsets)
        .hasSameElementsAs(
            model.log.stream()
                .filter(record -> !isValid((String) record.value()))
                .map(SinkRecord::kafkaOffset)
                .toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 150, 500, 650})
  void growsItsBatchesToTheMaximumDespiteALongRoundTrip(int latencyMs) {
    assertThat(simulateBatchCounts(latencyMs, 400_000))
        .last()
        .isEqualTo(MessageForwarder.MAX_BATCH_COUNT);
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 700, 900, 2000, 10_000})
  void keepsSavesNearOneSecondOnANarrowLink(int recordsPerSecond) {
    assertThat(simulateBatchCounts(0, recordsPerSecond))
        .allSatisfy(count -> assertThat(1000 * count / recordsPerSecond).isLessThan(1125));
  }

  /** Virtual time: a save takes {@code latencyMs} plus a time for each record. */
  private static List<Integer> simulateBatchCounts(int latencyMs, int recordsPerSecond) {
    LatencyBaseline baseline = new LatencyBaseline();
    List<Integer> counts = new ArrayList<>();
    int maxCount = MessageForwarder.INITIAL_BATCH_COUNT;
    while (counts.size() < 40) {
      int count = BatchLengths.roundDown(maxCount);
      counts.add(count);
      long durationNs = TimeUnit.MILLISECONDS.toNanos(latencyMs + 1000L * count / recordsPerSecond);
      long excessNs =
          baseline.recordSave(durationNs, maxCount <= MessageForwarder.INITIAL_BATCH_COUNT);
      maxCount = MessageForwarder.computeMaxCount(maxCount, count, durationNs, excessNs);
    }
    return counts;
  }

  @Test
  void failsInsteadOfSkippingARecreatedTopic() throws InterruptedException {
    injectsFaults = false;
    IntStream.range(0, 50).forEach(offset -> appendRecord(offset, formatMessage("old" + offset)));
    runTasks(1, new Random(1));
    log.clear();
    committedOffset = 0;
    IntStream.range(0, 40_000)
        .forEach(offset -> appendRecord(offset, formatMessage("new" + offset)));

    assertThatThrownBy(() -> runTasks(1, new Random(1)))
        .hasMessageContaining("the topic was recreated");
    assertThat(shards).flatMap(shard -> shard).hasSize(50);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 5, 16, 17, 31, 32})
  void repeatsNothingAfterARewind(long rewoundOffset) throws InterruptedException {
    injectsFaults = false;
    appendAndForwardBatch(16);
    appendAndForwardBatch(16);
    committedOffset = rewoundOffset;

    appendAndForwardBatch(16);

    assertThat(shards.stream().flatMap(List::stream))
        .containsExactlyInAnyOrderElementsOf(
            log.stream().map(record -> (String) record.value()).toList());
  }

  @ParameterizedTest
  @ValueSource(longs = {17, 31, 32})
  void repeatsNothingAfterAMoveIntoABatchThatTheWatermarkLacks(long movedOffset)
      throws InterruptedException {
    injectsFaults = false;
    appendAndForwardBatch(16);
    appendAndForwardBatch(16);
    recordedEndOffset = 16;
    committedOffset = movedOffset;

    appendAndForwardBatch(16);

    assertThat(shards.stream().flatMap(List::stream))
        .containsExactlyInAnyOrderElementsOf(
            log.stream().map(record -> (String) record.value()).toList());
  }

  @Test
  void keepsAnOffsetThatWasMovedBeyondTheRebuiltBatch() throws InterruptedException {
    injectsFaults = false;
    appendAndForwardBatch(16);
    recordedEndOffset = 0;
    appendRecord(16, formatMessage("skipped"));
    committedOffset = 17;

    appendAndForwardBatch(16);

    assertThat(shards.stream().flatMap(List::stream))
        .hasSize(32)
        .doesNotContain(formatMessage("skipped"));
  }

  @Test
  void movesNoOffsetBackWhenARebuildFails() throws InterruptedException {
    injectsFaults = false;
    appendAndForwardBatch(16);
    recordedEndOffset = 0;
    latestBody = "from another transformation";

    assertThatThrownBy(() -> appendAndForwardBatch(16))
        .hasMessageContaining("differ from the batch");
    assertThat(committedOffset).isEqualTo(16);
  }

  @Test
  void failsInsteadOfRepeatingTheRestOfATruncatedBatch() throws InterruptedException {
    injectsFaults = false;
    appendAndForwardBatch(16);
    log.subList(0, 8).clear();
    committedOffset = 0;

    assertThatThrownBy(() -> appendAndForwardBatch(16)).hasMessageContaining("truncated");
    assertThat(shards).flatMap(shard -> shard).hasSize(16);
  }

  @Test
  void resumesAtTheCommittedOffsetWithoutReadingTheLastBatch() throws InterruptedException {
    injectsFaults = false;
    appendAndForwardBatch(16);
    log.subList(0, 8).clear();

    appendAndForwardBatch(16);

    assertThat(shards).flatMap(shard -> shard).hasSize(32);
  }

  /** One consumer of the partition, which reads the log at its own pace. */
  private final class Task {
    final PartitionBuffer buffer = new PartitionBuffer();
    final CommitWatermark watermark;
    final Future<?> forwarder;
    final DeadLetterQueue deadLetters =
        new DeadLetterQueue(
            (record, error) -> {
              deadOffsets.add(record.kafkaOffset());
              return SinkHarness.createPendingWrite();
            });
    long nextOffset = committedOffset;

    Task(TaskThreads threads) {
      watermark = new CommitWatermark("p", MessageForwarderTest.this::handleBatch, threads);
      forwarder =
          threads.startLoop(
              "task",
              new MessageForwarder(
                  "p",
                  buffer,
                  new DemandLedger(),
                  MessageForwarderTest.this::handleBatch,
                  deadLetters,
                  watermark,
                  () -> log.get(log.size() - 1).kafkaOffset() + 1));
    }

    void commitOffset() {
      buffer.findSavedOffset().ifPresent(watermark::startWrite);
      buffer.recordConsumedOffset(nextOffset).ifPresent(offset -> committedOffset = offset);
    }

    void pollRecords(int maxCount) {
      List<SinkRecord> records =
          log.stream()
              .filter(record -> record.kafkaOffset() >= nextOffset)
              .limit(maxCount)
              .toList();
      deadLetters.runPendingReports();
      buffer.addRecords(records, Long.MAX_VALUE);
      records.forEach(record -> nextOffset = record.kafkaOffset() + 1);
      buffer.pollSeekOffset().ifPresent(offset -> nextOffset = offset);
    }
  }

  /** Appends records, and runs a new task that polls them together, until they are committed. */
  private void appendAndForwardBatch(int recordCount) throws InterruptedException {
    long startOffset = log.isEmpty() ? 0 : log.get(log.size() - 1).kafkaOffset() + 1;
    long endOffset = startOffset + recordCount;
    for (long offset = startOffset; offset < endOffset; offset++) {
      appendRecord(offset, formatMessage(String.valueOf(offset)));
    }
    long deadlineNs = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
    try (TaskThreads threads = new TaskThreads()) {
      Task task = new Task(threads);
      while (committedOffset < endOffset) {
        assertThat(System.nanoTime()).isLessThan(deadlineNs);
        threads.throwIfFailed();
        task.pollRecords(log.size());
        task.commitOffset();
        TimeUnit.MICROSECONDS.sleep(100);
      }
      task.commitOffset();
      task.watermark.awaitWrite(deadlineNs);
    }
  }

  private void runTasks(int taskCount, Random random) throws InterruptedException {
    long endOffset = log.get(log.size() - 1).kafkaOffset() + 1;
    long deadlineNs = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
    try (TaskThreads threads = new TaskThreads()) {
      List<Task> tasks =
          new ArrayList<>(
              IntStream.range(0, taskCount).mapToObj(index -> new Task(threads)).toList());
      while (committedOffset < endOffset) {
        assertThat(System.nanoTime()).isLessThan(deadlineNs);
        threads.throwIfFailed();
        int index = random.nextInt(taskCount);
        Task task = tasks.get(index);
        task.pollRecords(1 + random.nextInt(log.size() / 20));
        if (random.nextInt(10) == 0) {
          task.commitOffset();
        }
        if (task.forwarder.isDone()) {
          tasks.set(index, new Task(threads));
        }
        TimeUnit.MICROSECONDS.sleep(100);
      }
    }
  }

  /** An InterruptedException is a crash of the task, after any step of its batch. */
  private void handleBatch(long unusedSequence, String target, byte[] bytes)
      throws RequestRejectedException, InterruptedException {
    long sequence = Long.parseLong(target.replaceAll(".*/|\\?.*", ""));
    if (target.contains("%3Aend/")) {
      registerEndOffset(sequence);
      return;
    }
    String body = new String(bytes, UTF_8);
    List<String> lines = body.lines().toList();
    if (lines.contains("invalid")) {
      throw Rejections.create(400, Set.of(lines.indexOf("invalid") + 1), -1);
    }
    registerBatch(sequence, body, lines);
    for (int shard = 0; shard < 2; shard++) {
      TimeUnit.MICROSECONDS.sleep(1);
      synchronized (this) {
        crashSometimes();
        if (sequence > appendedSequences[shard]) {
          appendedSequences[shard] = sequence;
          int shardIndex = shard;
          lines.stream()
              .filter(line -> !line.isEmpty() && getShard(line) == shardIndex)
              .forEach(shards.get(shard)::add);
        }
      }
    }
    crashSometimes();
  }

  private synchronized void registerBatch(long sequence, String body, List<String> lines)
      throws RequestRejectedException {
    if (sequence > latestSequence) {
      Set<Integer> limitLines = new HashSet<>();
      IntStream.range(0, lines.size())
          .filter(index -> lines.get(index).contains("limit"))
          .forEach(index -> limitLines.add(index + 1));
      if (injectsFaults && faults.nextInt(10) == 0) {
        throw Rejections.create(429, Set.of(), -1);
      } else if (!limitLines.isEmpty()) {
        throw Rejections.create(413, limitLines, -1);
      }
      latestSequence = sequence;
      latestBody = body;
    } else if (sequence < latestSequence || !body.equals(latestBody)) {
      throw Rejections.create(409, Set.of(), latestSequence);
    }
  }

  private synchronized void registerEndOffset(long sequence)
      throws RequestRejectedException, InterruptedException {
    crashSometimes();
    if (sequence < recordedEndOffset) {
      throw Rejections.create(409, Set.of(), recordedEndOffset);
    }
    recordedEndOffset = sequence;
    crashSometimes();
  }

  private synchronized void crashSometimes() throws InterruptedException {
    if (injectsFaults && faults.nextInt(15) == 0) {
      throw new InterruptedException();
    }
  }

  private void appendRecord(long offset, String value) {
    log.add(new SinkRecord("messages", 0, null, null, null, value, offset));
  }

  private static String formatMessage(String text) {
    return "{\"match\":\"m1\",\"text\":\"" + text + "\"}";
  }

  private static boolean isValid(String value) {
    return !value.equals("invalid") && !value.contains("limit");
  }

  private static int getShard(String line) {
    return line.hashCode() & 1;
  }
}
