package dev.headstart.broker.shard.lane;

import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.OffsetExpiredException;
import dev.headstart.broker.shard.OffsetRange;
import dev.headstart.broker.shard.Registration;
import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.broker.shard.ShardFixtures;
import dev.headstart.broker.shard.ShardUnavailableException;
import dev.headstart.broker.shard.segment.SegmentLog;
import dev.headstart.broker.shard.state.ShardCommand;
import dev.headstart.broker.shard.state.ShardState;
import dev.headstart.broker.shard.state.StoredRecordReader;
import dev.headstart.core.Failures;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.StorageConfig;
import dev.headstart.core.membership.LaneStatus;
import dev.headstart.core.message.KeyRules;
import dev.headstart.core.record.ChunkReference;
import dev.headstart.core.record.ScoredCursor;
import dev.headstart.core.record.SegmentRecord;
import dev.headstart.core.record.StoredRecords;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The whole path of a message through lanes: stores, references, scoring, reads, floors and
 * releases, on the real classes. Brokers pause for several retentions, calls are delayed, repeated
 * and lost, scoring stops, leaders change, lanes are added and sealed, and in every second seed
 * lanes lose their tails. A violation names its invariant and the seed.
 */
final class LaneSimulation {
  private static final int BROKER_COUNT = 4;
  private static final int SHARD_COUNT = 2;
  private static final int PRODUCER_COUNT = 4;
  private static final int MAX_LANE_COUNT = 5;
  private static final long FAULT_PERIOD_MS = 90_000;

  /** Covers the longest delays in a row, a retention and several rounds of the releaser. */
  private static final long SETTLING_PERIOD_MS = 90_000;

  private static final StorageConfig[] CONFIGS =
      Stream.of("1s", "4s", "12s")
          .map(
              retention ->
                  HeadstartConfig.DEFAULTS
                      .with("storage.retention", retention)
                      .with("storage.segment_size", "1KiB")
                      .storage())
          .toArray(StorageConfig[]::new);

  /** A frame, whichever broker wrote it. */
  private record FrameId(int lane, long position, int checksum) {
    FrameId(ChunkReference reference) {
      this(reference.lane(), reference.position(), reference.checksum());
    }
  }

  private record Saved(String text, @Nullable ChunkReference reference) {}

  /** How often the paths that matter were taken. */
  enum Event {
    ACKNOWLEDGEMENT,
    READ_RECORD,
    READ_LOST_RECORD,
    READ_EXPIRED_CHUNK,
    REFUSAL_BELOW_FLOOR,
    RELEASE,
    RETIREMENT
  }

  final PlantedLaneBug bug;
  final SimulatedTime time;
  final StorageConfig config;
  final LaneMeters meters = LaneMeters.registerMeters(new SimpleMeterRegistry());
  final List<SimulatedLaneBroker> brokers = new ArrayList<>();
  final List<SimulatedLane> lanes = new ArrayList<>();
  final List<SimulatedLaneShard> shards = new ArrayList<>();

  private final long seed;
  private final Path root;
  private final Map<Event, Integer> eventCounts = new EnumMap<>(Event.class);
  private final Set<FrameId> lostFrames = new HashSet<>();
  private final List<List<Saved>> savedByShard = new ArrayList<>();
  private final Set<String> savedTexts = new HashSet<>();
  private final long[] sequences = new long[PRODUCER_COUNT];
  private final long[] scoringStopsUntilMs = new long[SHARD_COUNT];
  private int directoryCount;
  private boolean isProducing = true;

  /** A future's callback would swallow an exception, so the first violation is kept. */
  private @Nullable String violation;

  LaneSimulation(long seed, PlantedLaneBug bug, Path root) {
    this.seed = seed;
    this.bug = bug;
    this.root = root;
    time = new SimulatedTime(seed);
    config = CONFIGS[time.random.nextInt(CONFIGS.length)];
    for (int id = 0; id < BROKER_COUNT; id++) {
      brokers.add(new SimulatedLaneBroker(id, this));
    }
    for (int id = 0; id < SHARD_COUNT; id++) {
      SimulatedLaneShard shard = new SimulatedLaneShard(id, this);
      shards.add(shard);
      savedByShard.add(new ArrayList<>());
      time.repeatTask(150, () -> scoreRecords(shard));
      time.repeatTask(300, () -> readRecords(shard));
    }
    addLane();
    addLane();
    for (int id = 0; id < PRODUCER_COUNT; id++) {
      int producer = id;
      time.repeatTask(300 << time.random.nextInt(4), () -> sendBatch(producer));
    }
  }

  /** Runs the faults, ends them, and requires that everything is scored and then deleted. */
  Map<Event, Integer> run() {
    while (time.getNowMs() < FAULT_PERIOD_MS && violation == null) {
      injectFault();
      time.runFor(time.random.nextInt(3000));
      checkRetainedChunks();
    }
    time.endFaults();
    isProducing = false;
    time.runFor(violation == null ? SETTLING_PERIOD_MS : 0);
    for (SimulatedLaneShard shard : shards) {
      checkInvariant(
          "EverythingIsScored",
          shard.getLeader().getScoredCount() == shard.getLeader().getAdmittedCount());
    }
    for (SimulatedLane lane : lanes) {
      checkInvariant("ExpiredChunksAreDeleted", lane.getStoredBytes() == 0);
      checkInvariant("SealedLanesRetire", lane.getStatus() != LaneStatus.SEALED);
      if (lane.getStatus() == LaneStatus.RETIRED) {
        countEvent(Event.RETIREMENT);
      }
    }
    if (violation != null) {
      throw new AssertionError(violation);
    }
    return eventCounts;
  }

  Path createDirectory() {
    try {
      return Files.createDirectories(root.resolve(Integer.toString(directoryCount++)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void giveUpFrame(ChunkReference reference) {
    lostFrames.add(new FrameId(reference));
  }

  void recordRelease() {
    countEvent(Event.RELEASE);
    checkRetainedChunks();
  }

  void checkRetainedChunks() {
    for (SimulatedLaneShard shard : shards) {
      List<Saved> saved = savedByShard.get(shard.id);
      saved
          .subList((int) shard.getLeader().getOffsets().earliest(), saved.size())
          .forEach(this::checkChunk);
    }
  }

  /** Every batch has two messages, and one chunk for each. */
  void recordCommit(
      int shard,
      List<ShardCommand> commands,
      List<Registration> results,
      List<SegmentRecord> added) {
    if (results.stream().anyMatch(result -> result.outcome() == Registration.Outcome.BELOW_FLOOR)) {
      countEvent(Event.REFUSAL_BELOW_FLOOR);
    }
    for (int index = 0; index < added.size(); index++) {
      BatchId batch = ((ShardCommand.RegisterAndAppend) commands.get(0)).attempt().id();
      Saved saved =
          new Saved(
              createText(batch, index),
              ChunkReference.findReference(added.get(index)).orElse(null));
      checkInvariant("SavesOnce", savedTexts.add(saved.text()));
      savedByShard.get(shard).add(saved);
      checkChunk(saved);
    }
  }

  private void checkChunk(Saved saved) {
    ChunkReference reference = saved.reference();
    checkInvariant(
        "RetainedChunksExist",
        reference == null
            || isGivenUp(reference)
            || lanes.get(reference.lane()).findCommittedFrame(reference).isPresent());
  }

  private void injectFault() {
    SimulatedLane lane = time.drawElement(lanes);
    SimulatedLaneShard shard = time.drawElement(shards);
    int durationMs = time.random.nextInt(1000 << time.random.nextInt(6));
    long endMs = time.getNowMs() + durationMs;
    switch (time.random.nextInt(12)) {
      case 0, 1 -> time.drawElement(brokers).pauseFor(durationMs);
      case 2, 3, 4 -> lane.electLeader();
      case 5 -> lane.restartFollower();
      case 6 -> scoringStopsUntilMs[shard.id] = endMs;
      case 7 -> shard.unavailableUntilMs = endMs;
      case 8 -> shard.followerLagsUntilMs = endMs;
      case 9 -> shard.restartLeader();
      case 10 -> {
        if (lanes.size() < MAX_LANE_COUNT) {
          lane.advanceStatus(
              bug == PlantedLaneBug.RETIRES_WHEN_SEALED ? LaneStatus.RETIRED : LaneStatus.SEALED);
          addLane();
        }
      }
      default -> {
        if (seed % 2 == 1) {
          lane.loseTail();
        }
      }
    }
  }

  private void addLane() {
    int id = lanes.size();
    lanes.add(
        new SimulatedLane(
            id,
            IntStream.range(id, id + 3).mapToObj(index -> index % BROKER_COUNT).toList(),
            this));
  }

  /** Starts another attempt without waiting for the earlier ones. */
  private void sendBatch(int producer) {
    if (!isProducing) {
      return;
    }
    int shard = producer % SHARD_COUNT;
    BatchId batch = new BatchId("p" + producer, sequences[producer] + 1, 0);
    List<ShardBlock.Chunk> chunks =
        IntStream.range(0, 2)
            .mapToObj(index -> new ShardFixtures.Message("m", null, createText(batch, index)))
            .map(message -> ShardFixtures.encodeBlock(shard, List.of(message)).chunks().get(0))
            .toList();
    SimulatedLaneBroker broker = time.drawElement(brokers);
    var unused =
        broker
            .writer
            .appendChunks(
                shard,
                new ShardCommand.RegisterAndAppend(
                    new BatchAttempt(batch, BatchAttempt.NO_AGE, KeyRules.NORMALIZED), chunks),
                command -> broker.submitCommand(shard, command))
            .thenAccept(
                result -> {
                  checkInvariant(
                      "HidesTheFloor", result.outcome() != Registration.Outcome.BELOW_FLOOR);
                  if (result.isAccepted()) {
                    countEvent(Event.ACKNOWLEDGEMENT);
                    checkInvariant(
                        "AcknowledgedMessagesAreSaved",
                        savedTexts.containsAll(
                            List.of(createText(batch, 0), createText(batch, 1))));
                    sequences[producer] = Math.max(sequences[producer], batch.sequence());
                  }
                });
  }

  private void scoreRecords(SimulatedLaneShard shard) {
    int firstOffset = (int) shard.getLeader().getScoredCount();
    List<Saved> saved = savedByShard.get(shard.id);
    if (time.getNowMs() < scoringStopsUntilMs[shard.id] || firstOffset == saved.size()) {
      return;
    }
    SimulatedLaneBroker broker = time.drawElement(brokers);
    int count = Math.min(8, saved.size() - firstOffset);
    CompletableFuture<?>[] loads = new CompletableFuture<?>[count];
    Arrays.setAll(
        loads,
        index -> {
          ChunkReference reference = saved.get(firstOffset + index).reference();
          return reference == null
              ? CompletableFuture.allOf()
              : broker
                  .loader
                  .loadChunk(reference)
                  .thenAccept(
                      frame ->
                          checkInvariant(
                              "UnscoredChunksAreFound",
                              frame.isPresent()
                                  || isGivenUp(reference)
                                  || firstOffset + index < shard.getLeader().getScoredCount()));
        });
    var unused =
        CompletableFuture.allOf(loads)
            .thenCompose(
                loaded ->
                    broker.submitCommand(
                        shard.id, new ShardCommand.Scores(firstOffset, new float[count])));
  }

  private void readRecords(SimulatedLaneShard shard) {
    ShardState replica = time.random.nextBoolean() ? shard.getLeader() : shard.getFollower();
    OffsetRange range = replica.getOffsets();
    if (range.earliest() == range.end()) {
      return;
    }
    StoredRecords stored;
    try {
      stored =
          StoredRecordReader.read(
              replica, time.random.nextLong(range.earliest(), range.end()), 1000, SegmentLog::read);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    var unused =
        time.drawElement(brokers)
            .resolver
            .resolveRecords(shard.id, stored)
            .thenAccept(resolved -> checkRecords(shard.id, resolved))
            .exceptionally(
                failure -> {
                  Throwable cause = Failures.unwrapFailure(failure);
                  if (cause instanceof OffsetExpiredException) {
                    countEvent(Event.READ_EXPIRED_CHUNK);
                    checkInvariant(
                        "OnlyExpiredRecordsExpire",
                        stored.firstOffset() < shard.getLeader().getOffsets().earliest());
                  } else {
                    checkInvariant(
                        "ReadsFailOnlyAsUnavailable: " + cause,
                        cause instanceof ShardUnavailableException
                            || cause instanceof TimeoutException);
                  }
                  return null;
                });
  }

  private void checkRecords(int shard, StoredRecords records) {
    checkInvariant("ReadsAdvance", !records.isEmpty());
    for (ScoredCursor record = records.openCursor(); record.next(); ) {
      Saved saved = savedByShard.get(shard).get((int) record.getOffset());
      countEvent(record.isLost() ? Event.READ_LOST_RECORD : Event.READ_RECORD);
      checkInvariant(
          "ReadsReturnWhatWasSent",
          record.getMessage().getMatch().toString().equals("m")
              && (record.isLost()
                  ? isGivenUp(saved.reference())
                  : record.getMessage().getText().toString().equals(saved.text())));
    }
  }

  private boolean isGivenUp(@Nullable ChunkReference reference) {
    return reference != null && lostFrames.contains(new FrameId(reference));
  }

  private static String createText(BatchId batch, int index) {
    return batch.producer() + "-" + batch.sequence() + "-" + index;
  }

  private void countEvent(Event event) {
    eventCounts.merge(event, 1, Integer::sum);
  }

  private void checkInvariant(String name, boolean holds) {
    if (!holds && violation == null) {
      violation = "%s is violated with seed %d at %d ms".formatted(name, seed, time.getNowMs());
    }
  }
}
