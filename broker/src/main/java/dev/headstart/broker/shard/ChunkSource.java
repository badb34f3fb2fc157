package dev.headstart.broker.shard;

import dev.headstart.core.record.ChunkReference;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One broker's access to the chunks in lanes. Thread-safe; no method blocks. Futures complete on
 * I/O threads, so their callbacks must be short.
 */
public interface ChunkSource {

  /**
   * Loads the chunk's Zstandard frame, from this broker's replica of the lane or from another's,
   * and verifies it. After a failure the call may be repeated.
   *
   * @return nothing if the lane no longer has the chunk. For an unscored record that is final: a
   *     recovery has lost it, and its messages get {@code ScoreCodes.REJECTED}.
   */
  CompletableFuture<Optional<byte[]>> loadChunk(ChunkReference reference);

  /**
   * Returns the brokers that hold the reference's lane, in the order in which to try them: its
   * writer first, and unreachable or recently slow ones last. The list is empty if the lane is
   * retired or not yet known here; {@link #loadChunk} works on any broker.
   */
  List<Integer> listHolderIds(ChunkReference reference);
}
