package dev.headstart.broker.shard.scoring;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.core.record.SegmentRecord;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Where the messages of a shard's records are stored. No method blocks. */
public interface ChunkPayloads {
  /** For a cluster whose records all contain their messages. */
  ChunkPayloads INLINE =
      new ChunkPayloads() {
        @Override
        public List<Integer> listHolderIds(SegmentRecord record) {
          return List.of();
        }

        @Override
        public int getCompressedBytes(SegmentRecord record) {
          return record.getBytes().length;
        }

        @Override
        public CompletableFuture<Optional<SegmentRecord>> loadRecord(SegmentRecord record) {
          return completedFuture(Optional.of(record));
        }
      };

  /** Returns the brokers that store the messages, best first, or none if {@code record} does. */
  List<Integer> listHolderIds(SegmentRecord record);

  int getCompressedBytes(SegmentRecord record);

  /** Returns {@code record} with its messages, or empty if they are lost. */
  CompletableFuture<Optional<SegmentRecord>> loadRecord(SegmentRecord record);
}
