package dev.headstart.client;

import org.jspecify.annotations.Nullable;

/**
 * One record of the scored output.
 *
 * @param score in [-1, 1]; null if the message could not be scored, and then {@code error} is set
 * @param keyScore the key's running score; null until one of the key's messages has a score
 */
public record ScoredMessage(
    int shard,
    long offset,
    String match,
    @Nullable String player,
    @Nullable String id,
    @Nullable Long timeMs,
    String text,
    @Nullable Float score,
    @Nullable String error,
    long keySequence,
    @Nullable Double keyScore) {}
