package dev.headstart.broker.shard;

import org.jspecify.annotations.Nullable;

/**
 * A read of one match's series, from the Unix second {@code fromSecond} on.
 *
 * @param player null for all players
 * @param byPlayer whether each player has its own rows
 */
public record SeriesQuery(
    String match, @Nullable String player, boolean byPlayer, long fromSecond) {
  public SeriesQuery withFromSecond(long second) {
    return new SeriesQuery(match, player, byPlayer, second);
  }
}
