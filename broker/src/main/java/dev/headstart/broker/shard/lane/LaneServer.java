package dev.headstart.broker.shard.lane;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.headstart.broker.shard.LaneDirectory;
import dev.headstart.broker.shard.segment.DamagedFileException;
import dev.headstart.broker.shard.segment.SegmentLog;
import dev.headstart.broker.shard.state.FileRepairer;
import dev.headstart.core.config.StorageConfig;
import dev.headstart.core.record.ChunkReference;
import dev.headstart.replication.NotLeaderException;
import dev.headstart.replication.ReplicatedGroup;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Stores and serves the frames of one replica's {@link LaneState}. Thread-safe; none blocks. */
final class LaneServer {
  /** What all lane replicas of one broker share. */
  record Dependencies(
      StorageConfig config,
      LongSupplier retentionMs,
      LaneNetwork network,
      ReferringShards shards,
      Executor diskExecutor) {}

  private record Leadership(LaneBatcher batcher, LaneReleaser releaser) {}

  private final ReplicatedGroup group;
  private final LaneState state;
  private final FileRepairer repairer;
  private final Dependencies dependencies;
  private volatile @Nullable Leadership leadership;

  LaneServer(
      ReplicatedGroup group, LaneState state, FileRepairer repairer, Dependencies dependencies) {
    this.group = group;
    this.state = state;
    this.repairer = repairer;
    this.dependencies = dependencies;
  }

  /** Returns the result of the entry's append. Only the apply thread may call it. */
  byte[] applyEntry(ByteBuffer entry) {
    return ByteBuffer.allocate(Long.BYTES).putLong(state.apply(LaneEntry.decode(entry))).array();
  }

  void startLeading() {
    LaneNetwork network = dependencies.network();
    LaneBatcher batcher =
        new LaneBatcher(
            group, state.getClockMs(), network, dependencies.config(), dependencies.retentionMs());
    LaneReleaser releaser =
        new LaneReleaser(group.getId().index(), state, batcher, network, dependencies.shards());
    leadership = new Leadership(batcher, releaser);
    releaser.start();
  }

  void stopLeading() {
    Leadership former = leadership;
    leadership = null;
    if (former != null) {
      former.releaser().stop();
    }
  }

  CompletableFuture<Long> storeFrames(LaneMethods.StoreRequest request) {
    Leadership current = leadership;
    return current == null
        ? failedFuture(new NotLeaderException(group.getId()))
        : current.batcher().storeFrames(request.frames(), request.minPosition());
  }

  /**
   * A reference exists only after its frame has committed. So a leader that lacks the frame after a
   * read barrier knows that the lane has lost or released it.
   */
  @SuppressWarnings("ReferenceEquality") // It identifies one leadership.
  CompletableFuture<LaneMethods.FetchResponse> fetchFrames(LaneMethods.FetchRequest request) {
    Leadership first = leadership;
    LaneDirectory directory = dependencies.network().getDirectory();
    OptionalLong servingVersion = directory.findServingVersion();
    return readFrames(request.references())
        .thenCompose(
            response ->
                response.isComplete() || first == null || servingVersion.isEmpty()
                    ? completedFuture(response)
                    : group
                        .awaitReadBarrier(dependencies.config().operationTimeout())
                        .thenCompose(unused -> readFrames(request.references()))
                        .thenApply(
                            again ->
                                new LaneMethods.FetchResponse(
                                    again.frames(),
                                    leadership == first
                                        && directory.findServingVersion().equals(servingVersion))));
  }

  /** Fails on a damaged file, which says nothing about the lane. */
  private CompletableFuture<LaneMethods.FetchResponse> readFrames(List<ChunkReference> references) {
    long endPosition = state.getEndPosition();
    List<Optional<byte[]>> frames = new ArrayList<>();
    boolean needsDisk = false;
    for (ChunkReference reference : references) {
      Optional<byte[]> frame = state.findFrame(reference, SegmentLog::readTail);
      needsDisk |= frame.isEmpty() && reference.position() < endPosition;
      frames.add(frame);
    }
    if (!needsDisk) {
      return completedFuture(new LaneMethods.FetchResponse(frames, /* isFinal= */ false));
    }
    try {
      return CompletableFuture.supplyAsync(
          () -> readFromDisk(references, frames), dependencies.diskExecutor());
    } catch (RejectedExecutionException e) {
      return failedFuture(e);
    }
  }

  private LaneMethods.FetchResponse readFromDisk(
      List<ChunkReference> references, List<Optional<byte[]>> frames) {
    try {
      for (int index = 0; index < frames.size(); index++) {
        if (frames.get(index).isEmpty()) {
          frames.set(index, state.findFrame(references.get(index), SegmentLog::read));
        }
      }
      return new LaneMethods.FetchResponse(frames, /* isFinal= */ false);
    } catch (DamagedFileException e) {
      repairer.startRepair(e);
      throw new UncheckedIOException(e);
    }
  }
}
