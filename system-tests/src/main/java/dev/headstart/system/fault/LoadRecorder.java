package dev.headstart.system.fault;

import com.fasterxml.jackson.databind.JsonNode;
import dev.headstart.core.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Loads a new cluster through its public HTTP interface, and records the {@link History}. The
 * cluster must carry no other messages. One thread controls the recorder.
 */
final class LoadRecorder implements AutoCloseable {
  private static final long SECOND_CONSUMER_LAG_MS = 10_000;
  private static final long ADMIN_TIMEOUT_MS = 120_000;
  private static final int OLD_KEY_COUNT = 30;
  private static final long END_OFFSET_INTERVAL_MS = 100;

  /** For this long, a broker may still save a request that its sender has given up. */
  private static final long BROKER_RETRY_MS = 10_000;

  /** Covers the decisions of a cluster that starts before its load. */
  private static final long TIME_TOLERANCE_MS = 600_000;

  private final long startTimeMs = System.currentTimeMillis();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final Violations violations = new Violations();
  private final List<ShardOutput> outputs = new ArrayList<>();
  private final List<Future<?>> producers = new ArrayList<>();
  private final List<History.Warning> warnings = new ArrayList<>();
  private final RecordTotals totals = new RecordTotals();
  private final List<SeriesChecker> seriesCheckers = new ArrayList<>();
  private final List<CorrectionChecker> correctionCheckers = new ArrayList<>();
  private final List<TenantStreamChecker> tenantStreams = new ArrayList<>();
  private final UsageChecker usage = new UsageChecker(violations);

  private final RecorderOptions options;
  private final boolean restored;
  private final RunClock clock;
  private final ClusterHistoryChecker clusterHistory;
  private final BrokerPool brokers;
  private final BatchSchedule schedule;
  private final RecordingBatchSender sender;
  private final StatusSampler sampler;
  private volatile boolean producing = true;
  private volatile long keysRequiredFromMs;

  interface Task {
    void run() throws IOException, InterruptedException;
  }

  /**
   * @param backup if present, the cluster was restored from it. The only load is then the retries
   *     of the batches that it may hold in part.
   */
  LoadRecorder(RecorderOptions options, @Nullable RecordedBackup backup) {
    this.options = options;
    restored = backup != null;
    clock = backup == null ? new RunClock() : backup.source().clock;
    brokers = new BrokerPool(options, clock);
    schedule = new BatchSchedule(clock, options);
    sender = new RecordingBatchSender(brokers, clock, options);
    ZoneChecker zones = new ZoneChecker(violations);
    sampler = new StatusSampler(brokers, clock, zones);
    clusterHistory = new ClusterHistoryChecker(brokers, violations);
    List<Batch> restoredBatches = backup == null ? List.of() : backup.copyBatches();
    restoredBatches.forEach(schedule::addBatch);
    addSeriesCheckers();
    IntStream.range(0, options.urls().size()).forEach(this::observeBroker);
    List<ShardConsumer> firstConsumers = new ArrayList<>();
    for (int shard = 0; shard < options.shardCount(); shard++) {
      firstConsumers.add(
          observeShard(shard, backup == null ? null : backup.source().outputs.get(shard)));
    }
    startTask(() -> pollEndOffsets(firstConsumers));
    startTask(() -> zones.pollLayouts(brokers));
    if (options.features().contains(Feature.TENANTS)) {
      startTask(() -> usage.pollUsage(brokers, totals, listReaders()));
    }
    if (backup != null) {
      keysRequiredFromMs = backup.source().keysRequiredFromMs;
      producers.add(submitTask(() -> backup.completeBatches(restoredBatches, sender)));
    } else {
      for (int index = 0; index < options.producerCount(); index++) {
        String producer = "recorder-" + index;
        producers.add(submitTask(() -> produceBatches(producer)));
      }
    }
  }

  RecorderOptions getOptions() {
    return options;
  }

  /** Permits 501 for idempotency keys, as in a cluster whose upgrade is not yet finalized. */
  void permitUnsupportedKeys() {
    keysRequiredFromMs = Long.MAX_VALUE;
  }

  /** Ends {@link #permitUnsupportedKeys}, for requests that start from now on. */
  void requireKeys() {
    keysRequiredFromMs = clock.getNowMs();
  }

  int getCorrectionCount() {
    return correctionCheckers.stream().mapToInt(CorrectionChecker::getCorrectionCount).sum();
  }

  /** Runs {@code task} in the background. The recording does not finish before it. */
  void addRequiredTask(Task task) {
    producers.add(submitTask(task));
  }

  RunClock getClock() {
    return clock;
  }

  BatchSchedule getSchedule() {
    return schedule;
  }

  RecordingBatchSender getSender() {
    return sender;
  }

  /** Sends a goal event in the background, until a broker acknowledges it. */
  void sendGoal(String match) {
    warnings.add(new History.Warning(clock.getNowMs(), match, "event"));
    String player = "scorer-" + warnings.size();
    startTask(
        () -> {
          postUntilAccepted(
              "/v1/events", Map.of("match", match, "event", "goal", "player", player));
          clusterHistory.expectEvent(player);
        });
  }

  void startTextWarning(String match) {
    History.Warning warning = new History.Warning(clock.getNowMs(), match, "text");
    warnings.add(warning);
    schedule.startTextWarning(warning);
  }

  /** Makes {@code broker} the leader of the hot key's shard, in the background. */
  void moveHotShard(int broker) {
    String path = "/v1/admin/shards/" + getHotShard() + "/move";
    startTask(() -> postUntilAccepted(path, Map.of("to", broker)));
  }

  /** Requires every Unix time that was read so far to lie within this run. */
  void checkTimes() {
    long nowMs = System.currentTimeMillis();
    Map<String, Long> timesByItem = clusterHistory.getTimesByItem();
    totals
        .sumIntervals(1000, RecordTotals.BY_MATCH)
        .keySet()
        .forEach(key -> timesByItem.put(key.toString(), key.startMs()));
    timesByItem.forEach(
        (item, timeMs) -> {
          if (timeMs < startTimeMs - TIME_TOLERANCE_MS || timeMs > nowMs + TIME_TOLERANCE_MS) {
            violations.addViolation(Promise.CORRECT_TIME, "at " + nowMs + ": " + item);
          }
        });
  }

  int getHotShard() {
    return outputs.stream()
        .filter(ShardOutput::hasHotKey)
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("no record of the hot key has arrived"))
        .getShard();
  }

  /**
   * Ends the load, waits for the output, and reads it again from every broker.
   *
   * @param rereadCount how many of each shard's last records are read again
   * @param timeout for each step; exceeding it violates {@link Promise#PROGRESS}
   */
  History finishRecording(long rereadCount, Duration timeout) throws InterruptedException {
    long loadEndMs = clock.getNowMs();
    producing = false;
    awaitTasks("a final answer to every batch", producers, timeout);
    clock.sleepUntil(findLastOpenAttemptMs() + BROKER_RETRY_MS);
    awaitTasks("the repeats of old keys", List.of(submitTask(this::repeatOldKeys)), timeout);
    awaitTasks("the output of the barrier batch", List.of(submitTask(this::sendBarrier)), timeout);
    List<Future<?>> streams = new ArrayList<>();
    correctionCheckers.forEach(checker -> streams.add(submitTask(checker::awaitCorrections)));
    tenantStreams.forEach(checker -> streams.add(submitTask(checker::awaitRecords)));
    awaitTasks("the corrections and the tenants' streams", streams, timeout);
    correctionCheckers.forEach(CorrectionChecker::checkCorrections);
    List<Future<?>> rereads = new ArrayList<>();
    for (int broker = 0; broker < brokers.getBrokerCount(); broker++) {
      rereads.addAll(rereadBroker(broker, rereadCount));
    }
    awaitTasks("the output, series and history from every broker", rereads, timeout);
    usage.checkAccepted(totals);
    awaitTasks(
        "every acknowledged event in the history",
        List.of(submitTask(clusterHistory::awaitEvents)),
        timeout);
    return new History(
        schedule.getBatchesBySequence().values().stream().map(Batch::getOutcome).toList(),
        restored
            ? List.of()
            : outputs.stream().flatMap(output -> output.getGaps(loadEndMs).stream()).toList(),
        sampler.getSamples(),
        List.copyOf(warnings),
        violations.getSummaries(),
        keysRequiredFromMs,
        outputs.stream().mapToLong(ShardOutput::getComparedCount).sum());
  }

  @Override
  public void close() {
    executor.shutdownNow();
    brokers.close();
  }

  private void addSeriesCheckers() {
    seriesCheckers.add(new SeriesChecker("m1", 1000, RecordTotals.BY_PLAYER, violations));
    seriesCheckers.add(new SeriesChecker("m2", 1000, RecordTotals.BY_MATCH, violations));
    seriesCheckers.add(new SeriesChecker("m1", 5000, RecordTotals.BY_MATCH, violations));
    if (options.features().contains(Feature.TAGS)) {
      seriesCheckers.add(new SeriesChecker("m1", 1000, "tag:team", violations));
      seriesCheckers.add(new SeriesChecker("m2", 2000, "tag:seat", violations));
      seriesCheckers.add(new SeriesChecker("m3", 1000, "tag:lang", violations));
    }
  }

  /** Starts the shard's consumers, and returns the first. */
  private ShardConsumer observeShard(int shard, @Nullable ShardOutput original) {
    List<Consumer<OutputRecord>> listeners = new ArrayList<>(List.of(totals::addRecord));
    ShardOutput output =
        new ShardOutput(
            shard,
            schedule.getBatchesBySequence(),
            record -> listeners.forEach(listener -> listener.accept(record)),
            original,
            violations);
    outputs.add(output);
    if (options.features().contains(Feature.CORRECTIONS)) {
      CorrectionChecker checker = new CorrectionChecker(shard, violations);
      correctionCheckers.add(checker);
      listeners.add(checker::addRecord);
      startTask(() -> checker.followCorrections(brokers));
    }
    if (options.hasTenantTokens()) {
      for (RecordedTenant tenant : RecordedTenant.CONFINED) {
        TenantStreamChecker checker = new TenantStreamChecker(tenant, output, violations);
        tenantStreams.add(checker);
        listeners.add(checker::addRecord);
        startTask(() -> checker.followStream(brokers));
      }
    }
    ShardConsumer firstConsumer = createConsumer(output);
    startTask(firstConsumer::followOutput);
    startTask(() -> createConsumer(output).compareOutputWithLag(SECOND_CONSUMER_LAG_MS));
    return firstConsumer;
  }

  private List<RecordedTenant> listReaders() {
    return options.hasTenantTokens() ? RecordedTenant.ALL : List.of(RecordedTenant.DEFAULT);
  }

  /** Returns the end of the last attempt whose batch stays without a known outcome. */
  private long findLastOpenAttemptMs() {
    return schedule.getBatchesBySequence().values().stream()
        .map(Batch::getOutcome)
        .filter(
            batch ->
                !batch.wasAcknowledged()
                    && !batch.wasRefused()
                    && !batch.wasAccepted(History.Body.EMPTY))
        .flatMap(batch -> batch.attempts().stream())
        .mapToLong(History.Attempt::endMs)
        .max()
        .orElse(-BROKER_RETRY_MS);
  }

  /** Repeats a sample of the keyed requests of the whole run, which must add nothing. */
  private void repeatOldKeys() throws InterruptedException {
    List<Batch> keyed =
        schedule.getBatchesBySequence().values().stream()
            .filter(batch -> batch.getContent().format().route() == BatchFormat.Route.KEYED)
            .filter(batch -> batch.getOutcome().wasAcknowledged())
            .toList();
    for (int index = 0; index < keyed.size(); index += 1 + keyed.size() / OLD_KEY_COUNT) {
      sender.repeatBatch(keyed.get(index));
    }
  }

  private void observeBroker(int broker) {
    startTask(() -> sampler.sampleBroker(broker));
    startTask(() -> clusterHistory.readNotes(broker, true));
    seriesCheckers.forEach(
        series -> startTask(() -> series.readRows(brokers, broker, Long.MAX_VALUE / 16)));
  }

  private List<Future<?>> rereadBroker(int broker, long rereadCount) {
    List<Future<?>> tasks = new ArrayList<>();
    for (ShardOutput output : outputs) {
      tasks.add(submitTask(() -> createConsumer(output).rereadOutput(broker, rereadCount)));
    }
    long endMs = totals.getEndMs();
    for (SeriesChecker series : seriesCheckers) {
      tasks.add(
          submitTask(
              () -> series.checkRows(series.readRows(brokers, broker, endMs), totals, endMs)));
    }
    tasks.add(submitTask(() -> clusterHistory.checkBroker(broker, totals)));
    for (CorrectionChecker checker : correctionCheckers) {
      for (RecordedTenant reader : listReaders()) {
        tasks.add(submitTask(() -> checker.rereadCorrections(brokers, broker, reader)));
      }
    }
    if (options.features().contains(Feature.TENANTS)) {
      tasks.add(
          submitTask(
              () -> {
                List<JsonNode> lines = usage.readTotals(brokers, broker, totals);
                if (!restored) { // Nothing shows which refusals preceded the backup's instant.
                  usage.checkRefused(lines, schedule.getBatchesBySequence().values());
                }
              }));
    }
    return tasks;
  }

  private ShardConsumer createConsumer(ShardOutput output) {
    return new ShardConsumer(brokers, clock, output);
  }

  private void pollEndOffsets(List<ShardConsumer> consumersByShard) throws InterruptedException {
    for (int pollCount = 0; producing; pollCount++) {
      List<Long> endOffsets = brokers.fetchEndOffsets(brokers.chooseBroker(pollCount));
      for (int shard = 0; shard < Math.min(endOffsets.size(), consumersByShard.size()); shard++) {
        consumersByShard.get(shard).addEndOffset(endOffsets.get(shard));
      }
      Thread.sleep(END_OFFSET_INTERVAL_MS);
    }
  }

  private void produceBatches(String producer) throws InterruptedException {
    while (producing) {
      sender.sendBatch(producer, schedule.takeBatch());
    }
  }

  private void sendBarrier() throws InterruptedException {
    Batch barrier = schedule.createBarrierBatch();
    while (!sender.sendBatch("recorder-barrier", barrier)) {
      Thread.sleep(200);
      barrier = schedule.createBarrierBatch(); // A cancelled sequence cannot be used again.
    }
    while (!barrier.isDelivered()) {
      Thread.sleep(20);
    }
  }

  private void postUntilAccepted(String path, Map<String, Object> body)
      throws InterruptedException {
    int attemptCount = 0;
    while (brokers
            .sendRequest(
                brokers.chooseBroker(attemptCount++),
                "POST",
                path,
                Json.encode(body),
                ADMIN_TIMEOUT_MS)
            .status()
        != 200) {
      Thread.sleep(200);
    }
  }

  private void startTask(Task task) {
    executor.execute(() -> runTask(task));
  }

  private Future<?> submitTask(Task task) {
    return executor.submit(() -> runTask(task));
  }

  private void runTask(Task task) {
    try {
      task.run();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (IOException | RuntimeException e) {
      violations.addViolation(Promise.PROGRESS, "a client thread failed: " + e);
    }
  }

  private void awaitTasks(String description, List<Future<?>> tasks, Duration timeout)
      throws InterruptedException {
    long deadlineMs = clock.getNowMs() + timeout.toMillis();
    try {
      for (Future<?> task : tasks) {
        task.get(deadlineMs - clock.getNowMs(), TimeUnit.MILLISECONDS);
      }
    } catch (ExecutionException | TimeoutException e) {
      violations.addViolation(
          Promise.PROGRESS, "waiting " + timeout + " for " + description + ": " + e);
      // A batch that was acknowledged after the barrier would otherwise seem lost.
      tasks.forEach(task -> task.cancel(true));
    }
  }
}
