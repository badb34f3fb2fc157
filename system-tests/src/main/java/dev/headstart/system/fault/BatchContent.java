package dev.headstart.system.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The messages of a batch as a pure function of their index, so that none has to be stored.
 *
 * @param sequence unique among all producers
 * @param burstShare the share of messages that belong to the burst: all on m1, 80% on its player
 *     p9. The others rotate over all keys.
 * @param warningMatch the match whose texts announce a goal, or ""
 * @param injectedText the text of message 0, or "" for a generated one
 * @param format a confined sender moves every message to its own match
 */
record BatchContent(
    int sequence,
    int messageCount,
    double burstShare,
    String warningMatch,
    String injectedText,
    BatchFormat format) {
  static final int MATCH_COUNT = 5;
  static final int PLAYER_COUNT = 22;
  static final int KEY_COUNT = MATCH_COUNT * PLAYER_COUNT;
  static final int HOT_KEY = 8;
  private static final double HOT_KEY_SHARE = 0.8;
  private static final List<String> MATCHES = createNames("m", MATCH_COUNT);
  private static final List<String> PLAYERS = createNames("p", PLAYER_COUNT);
  private static final List<String> TEAMS = List.of("home", "away", "équipe");
  private static final List<String> LANGUAGES = List.of("", "en", "pt");

  /** Exceeds the 64 values that get their own series rows. */
  private static final int SEAT_COUNT = 100;

  private static final List<String> TEXTS = createTexts();

  BatchContent(
      int sequence, int messageCount, double burstShare, String warningMatch, String injectedText) {
    this(sequence, messageCount, burstShare, warningMatch, injectedText, BatchFormat.NUMBERED_JSON);
  }

  static String getMatch(int key) {
    return MATCHES.get(key / PLAYER_COUNT);
  }

  static String getPlayer(int key) {
    return PLAYERS.get(key % PLAYER_COUNT);
  }

  int getKey(int index) {
    double draw = createRandom(index).nextDouble();
    int key =
        draw < burstShare * HOT_KEY_SHARE
            ? HOT_KEY
            : (sequence * 7 + index) % (draw < burstShare ? PLAYER_COUNT : KEY_COUNT);
    return format.sender() == RecordedTenant.DEFAULT
        ? key
        : MATCHES.indexOf(format.sender().getMatch()) * PLAYER_COUNT + key % PLAYER_COUNT;
  }

  /** Returns up to three tags, in varying order. The tag "note" has no series. */
  List<Map.Entry<String, String>> getTags(int index) {
    if (!format.tagged()) {
      return List.of();
    }
    SplittableRandom random = createRandom(index).split();
    Map.Entry<String, String> team = Map.entry("team", TEAMS.get(random.nextInt(TEAMS.size())));
    Map.Entry<String, String> seat = Map.entry("seat", "s" + random.nextInt(SEAT_COUNT));
    return switch (random.nextInt(4)) {
      case 0 -> List.of();
      case 1 -> List.of(team);
      case 2 -> List.of(team, seat);
      default -> List.of(seat, Map.entry("note", "n".repeat(random.nextInt(1, 150))), team);
    };
  }

  /** Returns "" if the message has no language. */
  String getLanguage(int index) {
    return format.tagged() ? LANGUAGES.get((sequence + index) % LANGUAGES.size()) : "";
  }

  boolean isInjected(int index) {
    return index == 0 && !injectedText.isEmpty();
  }

  String getText(int index) {
    if (isInjected(index)) {
      return injectedText;
    }
    String text = TEXTS.get(createRandom(index).nextInt(TEXTS.size()));
    return index % 2 == 0 && getMatch(getKey(index)).equals(warningMatch)
        ? "GOAL amazing brilliant " + text
        : text;
  }

  /** Returns JSON Lines. No text contains a character that JSON escapes. */
  byte[] encodeBody() {
    StringBuilder body = new StringBuilder(messageCount * 160);
    for (int index = 0; index < messageCount; index++) {
      int key = getKey(index);
      body.append("{\"match\":\"").append(getMatch(key));
      body.append("\",\"player\":\"").append(getPlayer(key));
      body.append("\",\"id\":\"").append(sequence).append('-').append(index);
      body.append("\",\"text\":\"").append(getText(index)).append('"');
      if (!getLanguage(index).isEmpty()) {
        body.append(",\"lang\":\"").append(getLanguage(index)).append('"');
      }
      List<Map.Entry<String, String>> tags = getTags(index);
      if (!tags.isEmpty()) {
        body.append(
            tags.stream()
                .map(tag -> "\"" + tag.getKey() + "\":\"" + tag.getValue() + "\"")
                .collect(Collectors.joining(",", ",\"tags\":{", "}")));
      }
      body.append("}\n");
    }
    return body.toString().getBytes(UTF_8);
  }

  private SplittableRandom createRandom(int index) {
    return new SplittableRandom(((long) sequence << 32) | index);
  }

  private static List<String> createNames(String prefix, int count) {
    return IntStream.rangeClosed(1, count).mapToObj(number -> prefix + number).toList();
  }

  /** Returns texts of about 80 bytes: one sentiment word, then words of random letters. */
  private static List<String> createTexts() {
    SplittableRandom random = new SplittableRandom(1);
    List<String> sentimentWords = List.of("good", "bad", "nice", "poor", "fine", "weak", "olé");
    List<String> words =
        random
            .longs(2000, 50_000, 2_000_000_000)
            .mapToObj(value -> Long.toString(value, 36))
            .toList();
    List<String> texts = new ArrayList<>();
    for (int index = 0; index < 16_384; index++) {
      texts.add(
          random
              .ints(random.nextInt(3, 20), 0, words.size())
              .mapToObj(words::get)
              .collect(
                  Collectors.joining(
                      " ", sentimentWords.get(index % sentimentWords.size()) + " ", "")));
    }
    return texts;
  }
}
