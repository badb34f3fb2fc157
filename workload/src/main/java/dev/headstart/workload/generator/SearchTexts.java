package dev.headstart.workload.generator;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Writes the texts of one match of a {@link SearchNight}. Not thread-safe. */
final class SearchTexts {
  /** The source of ordinary texts. */
  enum Background {
    /** The reference night's grammar. */
    GRAMMAR,
    /** 60 fixed phrases. */
    PHRASES,
    /** 50,000 words that follow Zipf's law. */
    HEAVY_TAIL,
    /** The same, with three topics of up to 5% each, which rise and fall within four minutes. */
    DRIFTING,
    /** Real texts, from a window that advances through the recording. */
    RECORDED
  }

  /** The part of a recording that supplies the background, and the speed at which it advances. */
  record RecordedWindow(int textCount, int textsPerSecond) {}

  private static final List<String> COMMON_WORDS = List.of("ball", "now", "box", "here", "run");
  private static final List<String> EMOJI = List.of("😱", "👀", "🚨", "⚡", "💥");
  private static final List<List<String>> MOOD_WORDS =
      List.of(
          List.of(
              ("good great love brilliant happy amazing excellent wonderful superb lovely proud nice"
                      + " fantastic awesome beautiful perfect best glad delighted magnificent")
                  .split(" ", -1)),
          List.of(
              ("bad awful hate terrible sad horrible dreadful worst pathetic useless angry poor"
                      + " disgraceful embarrassing ugly stupid miserable furious disaster shameful")
                  .split(" ", -1)));
  private static final double TOPIC_DURATION_S = 240;

  private final Background background;
  private final RecordedWindow recordedWindow;
  private final List<String> recordedTexts;
  private final SplittableRandom random;
  private final MatchTexts english;
  private final MatchTexts chinese;
  private final List<String> phrases;
  private final int recordedStartIndex;
  private final Episode goal =
      new Episode(0, Topic.GOAL, new Envelope(0, 1, RampShape.LINEAR, 0, 1), 0, 0, 0, 0);

  SearchTexts(
      Background background,
      RecordedWindow recordedWindow,
      List<String> recordedTexts,
      SplittableRandom random) {
    this.background = background;
    this.recordedWindow = recordedWindow;
    this.recordedTexts = recordedTexts;
    this.random = random;
    english = new MatchTexts(Vocabulary.TUNING.loadGrammar(), random.split());
    chinese = new MatchTexts(Vocabulary.CHINESE.loadGrammar(), random.split());
    phrases = IntStream.range(0, 60).mapToObj(index -> drawWords(300)).toList();
    recordedStartIndex = random.nextInt(Math.max(1, recordedTexts.size()));
  }

  String createOrdinaryText(double timeS) {
    String text = createBackgroundText(timeS);
    text += random.nextDouble() < 0.15 ? " " + drawElement(COMMON_WORDS) : "";
    return text + (random.nextDouble() < 0.24 ? drawMood(random.nextInt(2)) : "");
  }

  /** Returns a text of warning number {@code index}, which selects its words and its polarity. */
  String createWarningText(WarningForm form, int index, double timeS) {
    return switch (form) {
      case EXCITED -> english.createEpisodeText(goal);
      case NEW_WORDS -> createOrdinaryText(timeS) + " n" + index + "x" + random.nextInt(10);
      case MANY_WORDS ->
          createOrdinaryText(timeS) + " m" + random.nextInt(300) + " m" + random.nextInt(300);
      case COMMON_WORDS ->
          createBackgroundText(timeS)
              + " "
              + drawElement(COMMON_WORDS)
              + " "
              + drawElement(COMMON_WORDS);
      case ONE_WORD -> "GOAL";
      case EMOJI -> createOrdinaryText(timeS) + drawElement(EMOJI);
      case UNSPACED -> chinese.createEpisodeText(goal);
      case SENTIMENT -> createBackgroundText(timeS) + drawMood(index % 2);
    };
  }

  /** Returns a reaction to a burst: a goal phrase, or with {@code recorded} any real text. */
  String createReactionText(boolean recorded) {
    return recorded ? drawElement(recordedTexts) : english.createEpisodeText(goal);
  }

  private String createBackgroundText(double timeS) {
    return switch (background) {
      case GRAMMAR -> english.createChatter(-1);
      case PHRASES -> drawElement(phrases);
      case HEAVY_TAIL -> drawWords(50_000);
      case DRIFTING -> drawWords(50_000) + drawTopicWord(timeS);
      case RECORDED -> {
        int index =
            recordedStartIndex
                + (int) (recordedWindow.textsPerSecond() * timeS)
                + random.nextInt(recordedWindow.textCount());
        yield recordedTexts.get(index % recordedTexts.size());
      }
    };
  }

  private String drawTopicWord(double timeS) {
    int slot = random.nextInt(3);
    double position = timeS / TOPIC_DURATION_S + slot / 3.0;
    double share = 0.05 * StrictMath.sin(Math.PI * (position % 1));
    return random.nextDouble() < 3 * share
        ? " t" + slot + "x" + (int) position + "x" + random.nextInt(5)
        : "";
  }

  private String drawMood(int polarity) {
    return " "
        + drawElement(MOOD_WORDS.get(polarity))
        + " "
        + drawElement(MOOD_WORDS.get(polarity));
  }

  private String drawWords(int vocabularySize) {
    return IntStream.range(0, random.nextInt(3, 14))
        .mapToObj(index -> "w" + (int) StrictMath.pow(vocabularySize, random.nextDouble()))
        .collect(Collectors.joining(" "));
  }

  private String drawElement(List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
