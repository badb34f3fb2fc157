package dev.headstart.broker.shard;

/**
 * Identifies a producer's batch. Two attempts are the same batch if all components are equal.
 *
 * @param bodyHash a 64-bit hash of the decoded request body
 */
public record BatchId(String producer, long sequence, long bodyHash) {}
