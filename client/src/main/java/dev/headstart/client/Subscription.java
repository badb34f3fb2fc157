package dev.headstart.client;

import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of {@code GET /v1/scores}, and without a stripe those of {@code GET
 * /v1/corrections}, which has positions of its own.
 *
 * @param from {@code earliest}, {@code latest}, a time in ISO 8601 or Unix milliseconds, or the
 *     result of {@link ScoreConsumer#formatPosition}, or next offsets such as {@code 0:18,1:43}
 * @param shards the shards to read; empty for all
 * @param match the only match to read; null for all
 * @param follow false to end after everything that was scored when the consumer opened
 * @param player the only player to read; null for all
 * @param toMs ends after the records that were received before this Unix time, and waits for it
 *     unless {@code follow} is false; null for no such end. Corrections do not take it.
 */
public record Subscription(
    String from,
    List<Integer> shards,
    @Nullable String match,
    boolean follow,
    Stripe stripe,
    @Nullable String player,
    @Nullable Long toMs) {
  public Subscription(
      String from,
      List<Integer> shards,
      @Nullable String match,
      boolean follow,
      Stripe stripe,
      @Nullable String player) {
    this(from, shards, match, follow, stripe, player, null);
  }

  public Subscription(
      String from, List<Integer> shards, @Nullable String match, boolean follow, Stripe stripe) {
    this(from, shards, match, follow, stripe, null);
  }

  /** Follows every shard and match. */
  public static Subscription startFrom(String from) {
    return new Subscription(from, List.of(), null, true, Stripe.WHOLE_SHARD);
  }

  /** Follows one shard from {@code offset}. */
  public static Subscription startShardAt(int shard, long offset) {
    return startFrom(shard + ":" + offset).withShards(List.of(shard));
  }

  public Subscription withFrom(String newFrom) {
    return new Subscription(newFrom, shards, match, follow, stripe, player, toMs);
  }

  public Subscription withShards(List<Integer> newShards) {
    return new Subscription(from, List.copyOf(newShards), match, follow, stripe, player, toMs);
  }

  public Subscription withMatch(@Nullable String newMatch) {
    return new Subscription(from, shards, newMatch, follow, stripe, player, toMs);
  }

  public Subscription withFollow(boolean newFollow) {
    return new Subscription(from, shards, match, newFollow, stripe, player, toMs);
  }

  public Subscription withStripe(Stripe newStripe) {
    return new Subscription(from, shards, match, follow, newStripe, player, toMs);
  }

  public Subscription withPlayer(@Nullable String newPlayer) {
    return new Subscription(from, shards, match, follow, stripe, newPlayer, toMs);
  }

  public Subscription withToMs(@Nullable Long newToMs) {
    return new Subscription(from, shards, match, follow, stripe, player, newToMs);
  }

  boolean hasKeyFilter() {
    return match != null || player != null;
  }

  String formatTarget(String position) {
    return formatTarget("/v1/scores", position, hasKeyFilter() || stripe.count() > 1);
  }

  String formatCorrectionsTarget(String position) {
    return formatTarget("/v1/corrections", position, /* requestsPositions= */ true);
  }

  private String formatTarget(String path, String position, boolean requestsPositions) {
    StringBuilder target =
        new StringBuilder(path + "?from=").append(Request.encodeComponent(position));
    if (!shards.isEmpty()) {
      target
          .append("&shard=")
          .append(shards.stream().map(String::valueOf).collect(Collectors.joining(",")));
    }
    if (match != null) {
      target.append("&match=").append(Request.encodeComponent(match));
    }
    if (player != null) {
      target.append("&player=").append(Request.encodeComponent(player));
    }
    if (toMs != null) {
      target.append("&to_ms=").append(toMs);
    }
    if (stripe.count() > 1) {
      target.append("&stripe=").append(stripe.index()).append('/').append(stripe.count());
      if (stripe.size() != Stripe.BLOCK_SIZE) {
        target.append("&stripe_size=").append(stripe.size());
      }
    }
    if (requestsPositions) {
      target.append("&positions=true");
    }
    return follow ? target.toString() : target + "&follow=false";
  }
}
