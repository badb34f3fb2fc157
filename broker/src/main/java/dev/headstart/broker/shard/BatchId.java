package dev.headstart.broker.shard;

/**
 * Identifies a producer's batch. Two attempts are the same batch if all components are equal.
 *
 * @param bodyHash a 64-bit hash of the decoded request body
 */
public record BatchId(String producer, long sequence, long bodyHash) {
  /** The hash of a body that was not read is 0, and matches any. */
  public boolean mayHaveSameBody(BatchId other) {
    return bodyHash == other.bodyHash || bodyHash == 0 || other.bodyHash == 0;
  }
}
