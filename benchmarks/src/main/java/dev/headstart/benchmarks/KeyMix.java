package dev.headstart.benchmarks;

import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A distribution of messages over keys, which it numbers from 0. */
public enum KeyMix {
  /** Three matches, with 80% on one key. */
  HOT(3, 22),
  /** 27,000 keys. A match's share is inversely proportional to its rank. */
  ZIPF(1000, 27),
  /** A million keys with equal shares. */
  MILLION(5000, 200);

  private static final String MATCH_PREFIX = "match-";
  private static final String PLAYER_PREFIX = "player-";
  private static final String[] MATCHES = createNames(MATCH_PREFIX, MILLION.matchCount);
  private static final String[] PLAYERS = createNames(PLAYER_PREFIX, MILLION.playerCount);

  private final int matchCount;
  private final int playerCount;

  KeyMix(int matchCount, int playerCount) {
    this.matchCount = matchCount;
    this.playerCount = playerCount;
  }

  public int getKeyCount() {
    return matchCount * playerCount;
  }

  public int drawKey(SplittableRandom random) {
    return switch (this) {
      case HOT -> random.nextInt(5) > 0 ? 0 : random.nextInt(getKeyCount());
      case ZIPF ->
          ((int) Math.pow(matchCount + 1.0, random.nextDouble()) - 1) * playerCount
              + random.nextInt(playerCount);
      case MILLION -> random.nextInt(getKeyCount());
    };
  }

  public String getMatch(int key) {
    return MATCHES[key / playerCount];
  }

  public String getPlayer(int key) {
    return PLAYERS[key % playerCount];
  }

  public int parseKey(String match, String player) {
    return Integer.parseInt(match, MATCH_PREFIX.length(), match.length(), 10) * playerCount
        + Integer.parseInt(player, PLAYER_PREFIX.length(), player.length(), 10);
  }

  private static String[] createNames(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> prefix + index).toArray(String[]::new);
  }
}
