package dev.headstart.workload.generator;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Writes the texts of one match, with its own team and player names. Not thread-safe. */
final class MatchTexts {
  static final int PLAYER_COUNT = 22;

  private static final int MAX_CODE_POINTS = 140;
  private static final double UPPER_CASE_SHARE = 0.07;
  private static final double CAPITALIZED_SHARE = 0.55;
  private static final double TYPO_SHARE = 0.2;

  private final Grammar grammar;
  private final SplittableRandom random;
  private final Map<String, String> variables = new HashMap<>();
  private final List<String> playerNames;
  private final Map<Episode, String> fixedTexts = new HashMap<>();

  MatchTexts(Grammar grammar, SplittableRandom random) {
    this.grammar = grammar;
    this.random = random;
    playerNames = drawDistinct("player_name", PLAYER_COUNT);
    List<String> teams = drawDistinct("team_name", 2);
    List<String> tags = drawDistinct("team_tag", 2);
    variables.putAll(
        Map.of(
            "home",
            teams.get(0),
            "away",
            teams.get(1),
            "home_tag",
            tags.get(0),
            "away_tag",
            tags.get(1)));
  }

  private List<String> drawDistinct(String ruleName, int count) {
    return Stream.generate(() -> expandRule(ruleName, "", "")).distinct().limit(count).toList();
  }

  /**
   * Returns an ordinary message; a negative {@code playerIndex} means that it has no player key.
   */
  String createChatter(int playerIndex) {
    String ruleName = playerIndex < 0 ? Topic.CHATTER.ruleName : "player_chatter";
    return varySpelling(
        expandRule(ruleName, playerIndex < 0 ? "" : playerNames.get(playerIndex), ""));
  }

  String createEpisodeText(Episode episode) {
    if (episode.topic() == Topic.SPAM) {
      return fixedTexts.computeIfAbsent(episode, key -> expandRule(Topic.SPAM.ruleName, "", ""));
    }
    String word = fixedTexts.computeIfAbsent(episode, key -> expandRule("invented_word", "", ""));
    return varySpelling(
        expandRule(episode.topic().ruleName, playerNames.get(episode.playerIndex()), word));
  }

  private String expandRule(String ruleName, String playerName, String episodeWord) {
    return grammar.expandRule(
        ruleName,
        name ->
            switch (name) {
              case "player" -> playerName;
              case "episode_word" -> episodeWord;
              default -> requireNonNull(variables.get(name), name);
            },
        random);
  }

  private String varySpelling(String original) {
    StringBuilder text = new StringBuilder(original);
    if (text.length() > MAX_CODE_POINTS
        && text.codePointCount(0, text.length()) > MAX_CODE_POINTS) {
      text.setLength(text.offsetByCodePoints(0, MAX_CODE_POINTS));
    }
    int index = random.nextInt(text.length());
    if (random.nextDouble() < TYPO_SHARE && Character.isLowerCase(text.charAt(index))) {
      if (random.nextBoolean()) {
        text.insert(index, text.charAt(index));
      } else if (index > 0) {
        text.deleteCharAt(index);
      }
    }
    double style = random.nextDouble();
    if (style < CAPITALIZED_SHARE) {
      text.setCharAt(0, Character.toUpperCase(text.charAt(0)));
    }
    return style < UPPER_CASE_SHARE ? text.toString().toUpperCase(Locale.ROOT) : text.toString();
  }
}
