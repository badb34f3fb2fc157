package dev.headstart.autoscaler.signal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.headstart.core.Json;
import dev.headstart.core.control.RisingTerm;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopicTableTest {
  private final Random random = new Random(5);
  private final TrafficSampler sampler = new TrafficSampler("0", true);
  private final TopicTable table = new TopicTable();
  private long nowMs;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          OFFSIDE, that is sooo offside!          | offside
          GOOOOAL Messi's 2-1 #LIVMUN             | goal messi 2-1 livmun
          RT @bot: N’Golo won https://x.y/z the ba… | n'golo won
          <script>alert(1)</script>&amp;          | script alert
          क्रिकेट छक्का                             | क्रिकेट छक्का
          进球了                                   | 进球 球了
          ⚽️⚽👍🏽🇧🇷🇦🇷                               | ⚽ 👍🏽 🇧🇷 🇦🇷
          """)
  void splitsTextsIntoReadableTerms(String text, String expectedTerms) {
    offerText("m1", text, 1);
    TrafficDigest digest = Json.decode(Json.encode(sampler.drain(250)), TrafficDigest.class);

    assertThat(digest.matches().get(0).samples().get(0).listTerms())
        .containsExactlyInAnyOrder(expectedTerms.split(" "));
  }

  @Test
  void termsLeaveTheDetectorsInputUnchanged() {
    TrafficSampler plain = new TrafficSampler("0");
    for (int index = 0; index < 1000; index++) {
      byte[] text = (createText() + " offside").getBytes(UTF_8);
      plain.offer("m1", text, 0, text.length, 3);
      sampler.offer("m1", text, 0, text.length, 3);
    }

    assertThat(sampler.drain(250))
        .usingRecursiveComparison()
        .ignoringFieldsMatchingRegexes(".*termMask", ".*otherTerms")
        .isEqualTo(plain.drain(250));
  }

  @Test
  void reportsBothSharesOfARisenTermUntilItFades() {
    runSeconds(120, () -> createText() + (random.nextDouble() < 0.01 ? " offside" : ""));
    runSeconds(40, () -> createText() + (random.nextDouble() < 0.12 ? " Offside" : ""));

    RisingTerm topic = table.getTopics("m1").get(0);
    assertThat(table.getTopics("m1")).extracting(RisingTerm::term).containsExactly("offside");
    assertThat(topic.share()).isCloseTo(0.12, within(0.04));
    assertThat(topic.baselineShare()).isCloseTo(0.01, within(0.005));
    assertThat(table.getTopics("m2")).isEmpty();

    runSeconds(20, this::createText);
    assertThat(table.getTopics("m1")).isEmpty();
  }

  @Test
  void steadyTextsHaveNoTopic() {
    for (int second = 0; second < 300; second++) {
      runSeconds(1, this::createText);
      assertThat(table.getTopics("m1")).isEmpty();
    }
  }

  @Test
  void equalTextsOfFansCountButCopiesOfARepostDoNot() {
    runSeconds(60, this::createText);
    runSeconds(
        20,
        () -> List.of("penalty", "RT @shop: cheap tickets", createText()).get(random.nextInt(3)));

    assertThat(table.getTopics("m1")).extracting(RisingTerm::term).containsExactly("penalty");
    assertThat(table.getTopics("m1").get(0).share()).isCloseTo(0.5, within(0.1));
  }

  @Test
  @Tag("long")
  void findsASmallMatchsTopicAmongAThousandWithinTheBudget() {
    for (int interval = 0; interval < 160; interval++) {
      for (int match = 0; match < 1000; match++) {
        for (int index = 0; index < 2; index++) {
          String topic = match == 7 && interval >= 120 && index == 0 ? " wicket" : "";
          offerText(
              "m" + match,
              "cricket u" + random.nextInt(1 << 30) + " v" + random.nextInt(1 << 30) + topic,
              12);
        }
      }
      finishInterval();
    }

    assertThat(table.getTopics("m7")).extracting(RisingTerm::term).containsExactly("wicket");
    assertThat(IntStream.range(8, 1000)).allMatch(match -> table.getTopics("m" + match).isEmpty());
    assertThat(table.countTerms()).isLessThan(150_000);
  }

  @Test
  void forgetsAMatchThatHasEnded() {
    runSeconds(5, this::createText);
    nowMs += 121_000;
    finishInterval();

    assertThat(table.countTerms()).isZero();
  }

  /** Returns eight words of a vocabulary with Zipf's distribution. */
  private String createText() {
    return Stream.generate(() -> "w" + (int) Math.pow(20_000, random.nextDouble()))
        .limit(8)
        .collect(Collectors.joining(" "));
  }

  private void runSeconds(int seconds, Supplier<String> texts) {
    for (int interval = 0; interval < 4 * seconds; interval++) {
      Stream.generate(texts).limit(40).forEach(text -> offerText("m1", text, 10));
      finishInterval();
    }
  }

  private void offerText(String match, String text, double weight) {
    byte[] utf8 = text.getBytes(UTF_8);
    sampler.offer(match, utf8, 0, utf8.length, weight);
  }

  private void finishInterval() {
    nowMs += TrafficDigest.INTERVAL_MS;
    table.addDigests(List.of(sampler.drain(TrafficDigest.INTERVAL_MS)), nowMs);
  }
}
