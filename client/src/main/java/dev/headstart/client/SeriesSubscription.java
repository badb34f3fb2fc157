package dev.headstart.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of {@code GET /v1/matches/{match}/series}.
 *
 * @param interval a multiple of one second
 * @param player the only player to read; null for all
 * @param byPlayer whether each player has its own rows
 * @param fromMs the earliest {@code startMs} of a row
 * @param toMs every row starts before it
 * @param follow false to end after the current second, once that is scored
 * @param includeUnscored whether an interval with only errors or unreadable texts has a row
 * @param tag a name in {@code series.tags}, "lang" or "model", whose values then have their own
 *     rows
 * @param tagValue the only value of {@code tag} to read; null for all
 */
public record SeriesSubscription(
    String match,
    Duration interval,
    @Nullable String player,
    boolean byPlayer,
    long fromMs,
    long toMs,
    boolean follow,
    boolean includeUnscored,
    @Nullable String tag,
    @Nullable String tagValue) {
  /** Creates a subscription to the rows that have a mean. */
  public SeriesSubscription(
      String match,
      Duration interval,
      @Nullable String player,
      boolean byPlayer,
      long fromMs,
      long toMs,
      boolean follow) {
    this(
        match,
        interval,
        player,
        byPlayer,
        fromMs,
        toMs,
        follow,
        /* includeUnscored= */ false,
        null,
        null);
  }

  /** Follows the match's rows of one second, from the earliest. */
  public static SeriesSubscription of(String match) {
    return new SeriesSubscription(
        match, Duration.ofSeconds(1), null, false, 0, Long.MAX_VALUE, true);
  }

  public SeriesSubscription withInterval(Duration newInterval) {
    return new SeriesSubscription(
        match, newInterval, player, byPlayer, fromMs, toMs, follow, includeUnscored, tag, tagValue);
  }

  public SeriesSubscription withPlayer(@Nullable String newPlayer) {
    return new SeriesSubscription(
        match, interval, newPlayer, byPlayer, fromMs, toMs, follow, includeUnscored, tag, tagValue);
  }

  public SeriesSubscription withByPlayer(boolean newByPlayer) {
    return new SeriesSubscription(
        match, interval, player, newByPlayer, fromMs, toMs, follow, includeUnscored, tag, tagValue);
  }

  /** Gives each value of {@code newTag} its own rows. */
  public SeriesSubscription withByTag(String newTag) {
    return new SeriesSubscription(
        match, interval, player, byPlayer, fromMs, toMs, follow, includeUnscored, newTag, null);
  }

  /** Reads only the messages in which {@code newTag} has {@code value}. */
  public SeriesSubscription withTag(String newTag, String value) {
    return new SeriesSubscription(
        match, interval, player, byPlayer, fromMs, toMs, follow, includeUnscored, newTag, value);
  }

  public SeriesSubscription withRange(long newFromMs, long newToMs) {
    return new SeriesSubscription(
        match,
        interval,
        player,
        byPlayer,
        newFromMs,
        newToMs,
        follow,
        includeUnscored,
        tag,
        tagValue);
  }

  public SeriesSubscription withFollow(boolean newFollow) {
    return new SeriesSubscription(
        match, interval, player, byPlayer, fromMs, toMs, newFollow, includeUnscored, tag, tagValue);
  }

  public SeriesSubscription withIncludeUnscored(boolean newIncludeUnscored) {
    return new SeriesSubscription(
        match, interval, player, byPlayer, fromMs, toMs, follow, newIncludeUnscored, tag, tagValue);
  }

  String formatTarget(long startMs) {
    return "/v1/matches/"
        + Request.encodeComponent(match)
        + "/series?interval="
        + interval.toMillis()
        + "ms&from_ms="
        + startMs
        + "&to_ms="
        + toMs
        + "&follow="
        + follow
        + (player == null ? "" : "&player=" + Request.encodeComponent(player))
        + (byPlayer ? "&by=player" : "")
        + formatTag()
        + (includeUnscored ? "&include_unscored=true" : "")
        + (follow && toMs == Long.MAX_VALUE ? "" : "&end_marker=true");
  }

  private String formatTag() {
    if (tag == null) {
      return "";
    }
    return tagValue == null
        ? "&by=tag:" + Request.encodeComponent(tag)
        : "&tag=" + Request.encodeComponent(tag + ":" + tagValue);
  }
}
