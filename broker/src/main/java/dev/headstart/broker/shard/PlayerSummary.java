package dev.headstart.broker.shard;

import org.jspecify.annotations.Nullable;

/**
 * The state of one key of a match.
 *
 * @param player null for the messages that name no player
 * @param count the key's latest {@code key_sequence}
 * @param keyScore the running score, or null if no message of the key could be scored
 */
public record PlayerSummary(@Nullable String player, long count, @Nullable Double keyScore) {
  /** Returns a non-empty name that sorts like {@code player}, with null first. */
  public static String toCursor(@Nullable String player) {
    return player == null ? "0" : "1" + player;
  }
}
