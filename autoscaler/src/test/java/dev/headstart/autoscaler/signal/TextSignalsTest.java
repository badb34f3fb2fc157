package dev.headstart.autoscaler.signal;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.SignalsConfig;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class TextSignalsTest {
  private static final double BASELINE_RATE = 13_000;

  private final Random random = new Random(23);
  private final TrafficSampler sampler = new TrafficSampler("b1");
  private final RateDetector rates = new RateDetector();
  private TextSignals signals = new TextSignals(SignalsConfig.DEFAULTS, Duration.ofSeconds(90));
  private int textsPerInterval = 26;
  private int reactionVocabularySize = 12;
  private double chantShare;
  private double addedRate;
  private boolean burstRising;
  private long nowMs;

  @ParameterizedTest
  @CsvSource({"0.14, 9, true", "0.4, 9, true", "0.3, 4, false", "0.06, 25, false"})
  void confirmsOnlyASignalThatIsBothStrongAndLong(double share, int seconds, boolean expected) {
    sendTopic("", 0, 90);
    List<TextFiring> firings = sendTopic("goal", share, seconds);
    firings.addAll(sendTopic("", 0, 10));
    assertThat(firings).last().extracting(TextFiring::confirmed).isEqualTo(expected);
  }

  @Test
  void firesAgainWhenASecondWarningUsesTheSameWords() {
    sendTopic("", 0, 90);
    assertThat(sendTopic("goal", 0.12, 40).stream().map(TextFiring::startMs).distinct()).hasSize(1);
    long secondWarningMs = nowMs;
    assertThat(sendTopic("goal", 0.4, 5))
        .last()
        .matches(firing -> firing.startMs() > secondWarningMs);
  }

  @ParameterizedTest
  @CsvSource({"card, 50", "goal, 90"})
  void detectsAWarningAmidReactionsButNotTheReactions(String topic, int decaySeconds) {
    sendTopic("", 0, 90);
    sendBurst(8);
    assertThat(sendTopic("", 0, decaySeconds)).isEmpty();
    assertThat(addedRate).isGreaterThan(BASELINE_RATE);
    assertThat(sendTopic(topic, 0.3, 8)).anyMatch(TextFiring::confirmed);
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 8, 9, 10})
  void confirmsASwingOfSentimentSoonAfterAConfirmedTopic(int delaySeconds) {
    sendTexts(() -> createText("", 0) + drawMood(0.15), 100);
    sendTexts(() -> createText("advert", 0.3) + drawMood(0.15), delaySeconds);
    long swingMs = nowMs;
    assertThat(sendTexts(() -> createText("advert", 0.3) + drawMood(0.32), 12))
        .filteredOn(firing -> firing.signal() == SignalKind.SENTIMENT && firing.confirmed())
        .anyMatch(firing -> firing.startMs() < swingMs + 3000);
  }

  @Test
  void detectsAWarningInNewWordsJustAfterAPeak() {
    sendTopic("", 0, 90);
    sendBurst(15);
    assertThat(sendTopic("", 0, 2)).isEmpty();
    assertThat(sendAppendedWords(0.2, () -> "card" + random.nextInt(10), 12))
        .anyMatch(TextFiring::confirmed);
  }

  @Test
  void detectsCommonWordsThatReactionsDilute() {
    assertThat(sendTopic("box", 0.2, 120)).isEmpty();
    sendBurst(8);
    assertThat(sendTopic("box", 0.2, 80)).noneMatch(TextFiring::confirmed);
    assertThat(addedRate).isGreaterThan(2 * BASELINE_RATE);
    assertThat(sendTopic("box", 0.6, 12)).anyMatch(TextFiring::confirmed);
  }

  @Test
  void firesWithinThreeSecondsForManyWordsThatTheBaselineAlsoHas() {
    Supplier<String> words = () -> "m" + random.nextInt(60) + " m" + random.nextInt(60);
    assertThat(sendAppendedWords(0.02, words, 180)).isEmpty();
    assertThat(sendAppendedWords(0.3, words, 3)).isNotEmpty();
  }

  @Test
  void firesWithinEightSecondsForHundredsOfNewWordsInSparseTexts() {
    textsPerInterval = 12;
    sendTopic("", 0, 180);
    assertThat(
            sendAppendedWords(
                0.15, () -> "m" + random.nextInt(300) + " m" + random.nextInt(300), 8))
        .isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "RT @fan%d: what a wonderful day",
        "best free stream https://example.com/%d",
        "@club @fan%d"
      })
  void ignoresRepostsLinksAndMentions(String format) {
    sendTopic("", 0, 90);
    assertThat(
            sendTexts(
                () ->
                    random.nextDouble() < 0.3
                        ? format.formatted(random.nextInt(1000))
                        : drawWords("w", 3000, 5),
                30))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "GOAL, 0.2",
    "GOAL, 0.6",
    "GOAL, 1",
    "!!!, 0.4",
    "RT @club: GOAL, 0.4",
    "GOAL https://example.com/1, 0.4",
    "we all follow this team over land and sea and on to glory, 0.3"
  })
  void confirmsOneRepeatedText(String text, double share) {
    sendTopic("", 0, 60);
    assertThat(sendTexts(() -> random.nextDouble() < share ? text : drawWords("w", 3000, 5), 10))
        .anyMatch(TextFiring::confirmed);
  }

  @Test
  void confirmsAWarningBesideASteadyPhrase() {
    chantShare = 0.2;
    sendTopic("", 0, 90);
    assertThat(sendTopic("goal", 0.2, 10)).anyMatch(TextFiring::confirmed);
  }

  @Test
  void detectsAGradualRiseOfCommonWords() {
    assertThat(sendTopic("box", 0.1, 120)).isEmpty();
    for (int second = 0; second < 50; second++) {
      sendTopic("box", 0.1 + 0.003 * second, 1);
    }
    assertThat(sendTopic("box", 0.25, 5)).anyMatch(TextFiring::confirmed);
  }

  @ParameterizedTest
  @ValueSource(ints = {12, 48})
  void staysQuietWhileReactionsWithAnotherLargeVocabularyFade(int textCount) {
    textsPerInterval = textCount;
    reactionVocabularySize = 50_000;
    sendTopic("", 0, 90);
    sendBurst(8);
    assertThat(sendTopic("", 0, 400)).noneMatch(TextFiring::confirmed);
  }

  @Test
  void countsALineThatSpansManyIntervalsOnce() {
    List<String> moods = List.of("wonderful", "terrible", "", "", "", "");
    for (int line = 0; line < 600; line++) {
      String text = drawWords("w", 3000, 6) + moods.get(random.nextInt(moods.size()));
      assertThat(sendTexts(() -> text, random.nextInt(1, 6))).as("line %d", line).isEmpty();
    }
  }

  @Test
  void startsANewFiringForAWarningAfterALongWeakOne() {
    FiringTracker tracker =
        new FiringTracker(
            DetectorParameters.DEFAULTS.confirmation(), SignalKind.KEYWORD, 6500, 0.1);
    long warningMs = 60_000;

    for (long timeMs = 0; timeMs < warningMs + 10_000; timeMs += TrafficDigest.INTERVAL_MS) {
      tracker.addInterval(1.5, timeMs < warningMs ? 0.05 : 0.15, 0.1, 100, timeMs);
    }

    assertThat(tracker.getFiring().orElseThrow())
        .matches(firing -> firing.confirmed() && firing.startMs() >= warningMs);
  }

  @Test
  void confirmsNoSteadyDriftOnceItsNoiseFloorIsKnown() {
    Supplier<String> driftingTexts = () -> createText("t" + nowMs / 10_000 + "x", 0.09);
    sendTexts(driftingTexts, 300);

    assertThat(sendTexts(driftingTexts, 900)).noneMatch(TextFiring::confirmed);
  }

  @Test
  void rarelyFiresAndNeverConfirmsByChance() {
    int durationS = 1800;

    List<TextFiring> firings = sendTopic("", 0, durationS);

    assertThat(firings).noneMatch(TextFiring::confirmed);
    assertThat(firings.size() * TrafficDigest.INTERVAL_MS).isLessThan(durationS * 1000 / 50);
  }

  @Test
  void aHighNoiseMarginConfirmsNoTopicsThatDriftAllTheTime() {
    HeadstartConfig config = HeadstartConfig.DEFAULTS.with("autoscaler.signals.noise_margin", "5");
    signals = new TextSignals(config.autoscaler().signals(), Duration.ofSeconds(90));
    textsPerInterval = 12;
    List<TextFiring> firings = new ArrayList<>();
    for (int topic = 0; topic < 120; topic++) {
      firings.addAll(sendTopic("t" + topic + "x", random.nextDouble(0.08, 0.2), 10));
    }
    assertThat(firings)
        .filteredOn(TextFiring::confirmed)
        .isNotEmpty()
        .allMatch(firing -> firing.startMs() < 120_000);
    assertThat(sendTopic("goal", 0.7, 4)).isNotEmpty();
  }

  @Test
  void confirmsConfiguredKeywordsBelowTheNoiseFloor() {
    for (int topic = 0; topic < 60; topic++) {
      sendTopic("t" + topic + "x", 0.2, 10);
    }
    assertThat(
            sendTexts(
                () -> drawWords("w", 3000, 5) + (random.nextDouble() < 0.2 ? "goal" : ""), 12))
        .anyMatch(TextFiring::confirmed);
  }

  @Test
  void confirmsBriefFiringsInQuickSuccession() {
    sendTopic("", 0, 90);
    List<TextFiring> firings = new ArrayList<>();
    for (int pulse = 0; pulse < 4; pulse++) {
      firings.addAll(sendTopic("goal", 0.4, 4));
      sendTopic("", 0, 8);
    }
    assertThat(firings).anyMatch(TextFiring::confirmed);
  }

  @Test
  void keepsTheThresholdAfterManyDecoys() {
    sendTopic("", 0, 60);
    for (int decoy = 0; decoy < 30; decoy++) {
      assertThat(sendTopic("goal", 0.15, 4)).as("decoy %d", decoy).isNotEmpty();
      sendTopic("goal", 0.3, 20);
      sendTopic("", 0, 40);
    }
  }

  @Test
  void confirmsALastingWarningAfterTenMinutesOfDriftingTopics() {
    Supplier<String> driftingTexts = () -> createText("t" + nowMs / 10_000 + "x", 0.09);
    sendTexts(driftingTexts, 600);
    long warningMs = nowMs;

    List<TextFiring> firings =
        sendTexts(
            () -> random.nextDouble() < 0.18 ? createText("corner", 1) : driftingTexts.get(), 60);

    assertThat(firings).anyMatch(firing -> firing.confirmed() && firing.startMs() > warningMs);
  }

  @Test
  void confirmsAWarningSoonAfterTheDriftHasFallen() {
    sendTexts(() -> createText("t" + nowMs / 10_000 + "x", 0.3), 600);
    sendTopic("", 0, 60);

    assertThat(sendTopic("corner", 0.22, 15)).anyMatch(TextFiring::confirmed);
  }

  @Test
  void confirmsASwingOfSentimentAmidDriftingTopics() {
    Supplier<String> driftingTexts = () -> createText("t" + nowMs / 10_000 + "x", 0.4);
    sendTexts(() -> driftingTexts.get() + drawMood(0.4), 600);
    long swingMs = nowMs;

    assertThat(sendTexts(() -> driftingTexts.get() + drawMood(0.53), 15))
        .filteredOn(firing -> firing.signal() == SignalKind.SENTIMENT && firing.confirmed())
        .anyMatch(firing -> firing.startMs() > swingMs);
  }

  @Test
  void confirmsAWeakWarningInHundredsOfNewWords() {
    textsPerInterval = 12;
    Supplier<String> words = () -> "m" + random.nextInt(600) + " m" + random.nextInt(600);
    sendTopic("", 0, 180);

    assertThat(sendAppendedWords(0.15, words, 25)).anyMatch(TextFiring::confirmed);
  }

  @Test
  void confirmsMostBriefSwingsOfSentimentInSparseTexts() {
    assertThat(countConfirmedBriefSwings(60)).isGreaterThanOrEqualTo(48);
  }

  @Test
  @ExpectedToFail(
      value = "Some brief swings in sparse texts give no more evidence than chance does",
      withExceptions = AssertionError.class)
  void confirmsEveryBriefSwingOfSentimentInSparseTexts() {
    assertThat(countConfirmedBriefSwings(60)).isEqualTo(60);
  }

  private int countConfirmedBriefSwings(int swingCount) {
    textsPerInterval = 12;
    int confirmedCount = 0;
    for (int swing = 0; swing < swingCount; swing++) {
      sendTexts(() -> drawWords("w", 3000, 5) + drawMood(0.3), 60);
      List<TextFiring> firings =
          new ArrayList<>(sendTexts(() -> drawWords("w", 3000, 5) + drawMood(0.43), 9));
      firings.addAll(sendTexts(() -> drawWords("w", 3000, 5) + drawMood(0.3), 5));
      confirmedCount += firings.stream().anyMatch(TextFiring::confirmed) ? 1 : 0;
    }
    return confirmedCount;
  }

  @Test
  void rarelyFiresByChanceOnCommonPolaritiesAndKeywords() {
    textsPerInterval = 15;
    Supplier<String> texts =
        () -> drawWords("w", 3000, 5) + (random.nextDouble() < 0.1 ? "goal " : "") + drawMood(0.3);

    List<TextFiring> firings = sendTexts(texts, 3600);

    assertThat(firings.stream().map(TextFiring::startMs).distinct()).hasSizeLessThanOrEqualTo(3);
  }

  @Test
  @ExpectedToFail(
      value = "A topic that rises above the noise floor cannot be told from a warning",
      withExceptions = AssertionError.class)
  void confirmsUnevenDriftInFewerThanHalfOfTheMinutes() {
    int alertedMinuteCount = 0;
    for (int minute = 0; minute < 20; minute++) {
      List<TextFiring> firings = new ArrayList<>();
      for (int topic = 0; topic < 3; topic++) {
        firings.addAll(sendTopic("t" + minute + "x" + topic + "x", random.nextDouble(0.3), 20));
      }
      // The first ten minutes establish the noise floor.
      alertedMinuteCount +=
          minute >= 10 && firings.stream().anyMatch(TextFiring::confirmed) ? 1 : 0;
    }

    assertThat(alertedMinuteCount).isLessThan(5);
  }

  private void sendBurst(int seconds) {
    burstRising = true;
    addedRate = 500_000;
    sendTopic("", 0, seconds);
    burstRising = false;
  }

  private List<TextFiring> sendTopic(String topic, double share, int seconds) {
    return sendTexts(() -> createText(topic, share), seconds);
  }

  /** Appends {@code words} to {@code share} of all texts, reactions included. */
  private List<TextFiring> sendAppendedWords(double share, Supplier<String> words, int seconds) {
    return sendTexts(
        () -> createText("", 0) + (random.nextDouble() < share ? words.get() : ""), seconds);
  }

  /** Replaces {@code share} of the ordinary texts. The added rate consists of "goal" texts. */
  private String createText(String topic, double share) {
    if (random.nextDouble(BASELINE_RATE + addedRate) < addedRate) {
      return drawWords("goal", reactionVocabularySize, 2) + drawWords("w", 3000, 2);
    }
    if (chantShare > 0 && random.nextDouble() < chantShare) {
      return "come on you reds";
    }
    String topicWords = random.nextDouble() < share ? drawWords(topic, 12, 2) : "";
    return topicWords + drawWords("w", 3000, 5);
  }

  private String drawMood(double positiveShare) {
    String[] words = {
      "wonderful", "brilliant", "amazing", "great", "excellent", "fantastic", "superb", "best"
    };
    if (random.nextDouble() < positiveShare) {
      return words[random.nextInt(words.length)];
    }
    return random.nextDouble() < 0.15 ? "terrible" : "";
  }

  /** Draws words whose ranks follow Zipf's law. */
  private String drawWords(String prefix, int vocabularySize, int wordCount) {
    return IntStream.range(0, wordCount)
        .mapToObj(index -> prefix + (int) StrictMath.pow(vocabularySize, random.nextDouble()) + " ")
        .collect(joining());
  }

  /** Returns the firings of every interval. The added rate decays with a half-life of 20 s. */
  private List<TextFiring> sendTexts(Supplier<String> texts, int seconds) {
    List<TextFiring> firings = new ArrayList<>();
    for (int interval = 0; interval < 4 * seconds; interval++) {
      nowMs += TrafficDigest.INTERVAL_MS;
      addedRate *= burstRising ? 1 : StrictMath.pow(0.5, 1 / 80.0);
      rates.addRate(BASELINE_RATE + addedRate, addedRate < 0.3 * BASELINE_RATE);
      for (int index = 0; index < textsPerInterval; index++) {
        byte[] text = texts.get().getBytes(StandardCharsets.UTF_8);
        sampler.offer("m1", text, 0, text.length, 100);
      }
      signals.addSamples(sampler.drain(250).matches().get(0).samples(), rates, burstRising, nowMs);
      firings.addAll(signals.createReading(rates).firings());
    }
    return firings;
  }
}
