package dev.headstart.broker.shard.scoring;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.broker.shard.ChunkSource;
import dev.headstart.core.message.ZstdBlocks;
import dev.headstart.core.record.ChunkReference;
import dev.headstart.core.record.SegmentRecord;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Finds the messages of a shard's record, which are inline or in a lane. No method blocks. */
record ChunkPayloads(ChunkSource lanes) {
  /** Returns the brokers that store the messages, best first, or none if {@code record} does. */
  List<Integer> listHolderIds(SegmentRecord record) {
    return ChunkReference.findReference(record)
        .map(
            reference -> {
              List<Integer> holderIds = lanes.listHolderIds(reference);
              return holderIds.isEmpty() ? List.of(reference.writerId()) : holderIds;
            })
        .orElse(List.of());
  }

  static boolean isInline(SegmentRecord record) {
    return ChunkReference.findReference(record).isEmpty();
  }

  static int getCompressedBytes(SegmentRecord record) {
    return record.getBytes().length
        + ChunkReference.findReference(record).map(ChunkReference::lengthBytes).orElse(0);
  }

  /** Returns a function that decompresses the messages, or nothing if they are lost. */
  CompletableFuture<Optional<Supplier<byte[]>>> loadMessages(SegmentRecord record) {
    Optional<ChunkReference> reference = ChunkReference.findReference(record);
    return reference.isEmpty()
        ? completedFuture(Optional.of(record::decompressPayload))
        : lanes
            .loadChunk(reference.get())
            .thenApply(loaded -> loaded.map(frame -> () -> ZstdBlocks.decompress(frame)));
  }
}
