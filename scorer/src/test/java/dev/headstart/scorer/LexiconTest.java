package dev.headstart.scorer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LexiconTest {
  private final Lexicon lexicon = Lexicon.getDefault();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "What a goal!",
        "hat-trick",
        ":)",
        ":D",
        "<3",
        "❤️",
        "👏🏽",
        "9🔥",
        "not bad",
        "#brilliant"
      })
  void scoresPositiveTerms(String text) {
    assertThat(lexicon.score(text)).isGreaterThan(0.3f);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "own goal",
        "no goal",
        "RED CARD",
        ":(",
        "😡",
        "not very good",
        "isn’t good",
        "can't stand him",
        "NOOOO"
      })
  void scoresNegativeTerms(String text) {
    assertThat(lexicon.score(text)).isLessThan(-0.25f);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        " \n",
        "free kick to United",
        "goal kick",
        "86",
        "he'll",
        "HE’LL",
        "@great_fan",
        "https://example.com/win"
      })
  void scoresNeutralTextAsZero(String text) {
    assertThat(lexicon.score(text)).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "GOOOOAAALLL,goal",
    "goooood,good",
    "what a gooooal,what a goal",
    "not in the first half but good,good",
    "own goal,red card"
  })
  void scoresEquivalentTextsEqually(String text, String equivalent) {
    assertThat(lexicon.score(text)).isEqualTo(lexicon.score(equivalent)).isNotZero();
  }

  @Test
  void appliesModifierToFirstTermOnly() {
    assertThat(lexicon.score("not bad, great")).isGreaterThan(lexicon.score("great"));
    assertThat(lexicon.score("very good")).isGreaterThan(lexicon.score("good"));
    assertThat(lexicon.score("not top class")).isNegative();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "No way! Brilliant",
        "why not, brilliant",
        "He didn't. Brilliant",
        "his own. Goal!"
      })
  void endsNegationsAndPhrasesAtPunctuation(String text) {
    assertThat(lexicon.score(text)).isPositive();
  }

  @Test
  void boundsRepeatedIntensifiers() {
    assertThat(lexicon.score("very ".repeat(1000) + "good")).isBetween(0.5f, 1f);
  }

  @Property(seed = "1")
  void scoresArbitraryBytesIndependentlyOfSurroundingBytes(
      @ForAll byte[] bytes, @ForAll byte padding) {
    byte[] padded = new byte[bytes.length + 8];
    Arrays.fill(padded, padding);
    System.arraycopy(bytes, 0, padded, 4, bytes.length);
    assertThat(lexicon.score(padded, 4, bytes.length))
        .isEqualTo(lexicon.score(bytes, 0, bytes.length))
        .isBetween(-1f, 1f);
  }

  @Test
  void readsOnlyTheGivenRange() {
    assertThat(lexicon.score("badgoodbad".getBytes(UTF_8), 3, 4)).isEqualTo(lexicon.score("good"));
  }

  @Test
  void appliesMultilingualSuffixesModifiersAndOverrides() {
    Lexicon multilingual = Lexicon.loadMultilingual();
    assertThat(multilingual.score("gut")).isPositive().isEqualTo(multilingual.score("gutes"));
    assertThat(multilingual.score("nicht gut")).isNegative();
    assertThat(multilingual.score("die war")).isZero();
    assertThat(Lexicon.getDefault().score("die war")).isNegative();
  }
}
