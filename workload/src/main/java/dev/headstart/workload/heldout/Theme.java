package dev.headstart.workload.heldout;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/** A subject that a share of a match's texts turns to. phrases.txt has each one's phrases. */
enum Theme {
  PRESSURE,
  SPOT_KICK,
  TACKLE,
  SET_PIECE,
  PORTUGUESE,
  GERMAN,
  TURKISH,
  HOPE,
  DREAD,
  NAME,
  SYMBOLS,
  REACTION,
  GIVEAWAY,
  OFF_TOPIC;

  /** Sentiment swings are listed twice, so that they are about a third of the text warnings. */
  static final List<Theme> WARNINGS =
      List.of(
          PRESSURE,
          SPOT_KICK,
          TACKLE,
          SET_PIECE,
          PORTUGUESE,
          GERMAN,
          TURKISH,
          NAME,
          SYMBOLS,
          HOPE,
          HOPE,
          DREAD,
          DREAD);

  private static final Map<Theme, List<String>> PHRASES = loadPhrases();

  /** Returns a phrase as a fan might type it: alone, or attached to {@code backgroundText}. */
  String drawText(String playerName, String backgroundText, SplittableRandom random) {
    List<String> phrases = Objects.requireNonNull(PHRASES.get(this));
    // Squaring makes the first phrases more frequent than the last.
    String phrase =
        phrases
            .get((int) (Math.pow(random.nextDouble(), 2) * phrases.size()))
            .replace("%s", playerName);
    if (this == GIVEAWAY) {
      return phrase + " http://example.com/" + random.nextInt(1_000);
    }
    int last = phrase.codePointBefore(phrase.length());
    phrase =
        switch (random.nextInt(8)) {
          case 0 -> phrase.toUpperCase(Locale.ROOT);
          case 1 -> phrase + Character.toString(last).repeat(random.nextInt(1, 5));
          case 2 -> phrase + "!".repeat(random.nextInt(1, 4));
          default -> phrase;
        };
    return switch (random.nextInt(this == REACTION ? 8 : 3)) {
      case 0 -> phrase + " " + backgroundText;
      case 1 -> backgroundText + " " + phrase;
      default -> phrase;
    };
  }

  private static Map<Theme, List<String>> loadPhrases() {
    try (InputStream input = Theme.class.getResourceAsStream("phrases.txt")) {
      return new String(Objects.requireNonNull(input).readAllBytes(), UTF_8)
          .lines()
          .filter(line -> !line.startsWith("#"))
          .map(line -> line.split("\t", 2))
          .collect(
              Collectors.toMap(
                  row -> valueOf(row[0].toUpperCase(Locale.ROOT)),
                  row -> List.of(row[1].split("\\|", -1))));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read resource phrases.txt", e);
    }
  }
}
