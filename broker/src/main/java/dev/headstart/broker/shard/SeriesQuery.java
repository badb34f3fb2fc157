package dev.headstart.broker.shard;

import org.jspecify.annotations.Nullable;

/**
 * A read of one match's series, from the Unix second {@code fromSecond} on.
 *
 * @param player null for all players
 * @param byPlayer whether each player has its own rows
 * @param tag if not null, each of its values has its own rows, and players have none
 * @param tagValue the only value of {@code tag} to read; null for all
 */
public record SeriesQuery(
    String match,
    @Nullable String player,
    boolean byPlayer,
    @Nullable String tag,
    @Nullable String tagValue,
    long fromSecond) {

  /** Creates a query that is not by tag. */
  public SeriesQuery(String match, @Nullable String player, boolean byPlayer, long fromSecond) {
    this(match, player, byPlayer, null, null, fromSecond);
  }

  public SeriesQuery withFromSecond(long second) {
    return new SeriesQuery(match, player, byPlayer, tag, tagValue, second);
  }
}
