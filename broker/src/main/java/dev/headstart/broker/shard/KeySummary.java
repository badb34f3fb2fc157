package dev.headstart.broker.shard;

import dev.headstart.core.message.Identifiers;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The state of one stored key. Release 0.1 did not normalize keys, so a player may have several.
 *
 * @param normalized whether the stored key is in NFC, and so receives the player's new messages
 */
public record KeySummary(PlayerSummary state, boolean normalized) {
  public static KeySummary of(MessageKey key, long count, @Nullable Double keyScore) {
    String match = key.getMatch();
    String storedPlayer = key.getPlayer();
    String player = storedPlayer == null ? null : Identifiers.normalize(storedPlayer);
    return new KeySummary(
        new PlayerSummary(player, count, keyScore),
        match.equals(Identifiers.normalize(match))
            && (player == null || player.equals(storedPlayer)));
  }

  /**
   * Returns one summary per player, sorted: the sum of the counts, and the newest running score.
   */
  public static List<PlayerSummary> mergeByPlayer(Collection<KeySummary> keys) {
    Map<@Nullable String, PlayerSummary> players =
        new TreeMap<>(Comparator.nullsFirst(Comparator.<String>naturalOrder()));
    keys.stream()
        .sorted(Comparator.comparing(KeySummary::normalized))
        .map(KeySummary::state)
        .forEach(state -> players.merge(state.player(), state, KeySummary::mergeStates));
    return List.copyOf(players.values());
  }

  /** Returns every key of the players on {@code page}. */
  public static List<KeySummary> selectPage(List<KeySummary> keys, NamePage page) {
    Map<String, List<KeySummary>> keysByCursor =
        keys.stream()
            .collect(Collectors.groupingBy(key -> PlayerSummary.toCursor(key.state().player())));
    return page.selectElements(keysByCursor.entrySet().stream(), Map.Entry::getKey).stream()
        .flatMap(entry -> entry.getValue().stream())
        .toList();
  }

  private static PlayerSummary mergeStates(PlayerSummary older, PlayerSummary newer) {
    return new PlayerSummary(
        newer.player(),
        older.count() + newer.count(),
        newer.keyScore() == null ? older.keyScore() : newer.keyScore());
  }
}
