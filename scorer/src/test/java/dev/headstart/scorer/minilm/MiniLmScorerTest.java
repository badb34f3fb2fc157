package dev.headstart.scorer.minilm;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.scorer.Scorer;
import dev.headstart.scorer.Scorers;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No whole text here is in the training set, but the lexicon terms in them are. */
class MiniLmScorerTest {
  private static final Scorer SCORER = Scorers.load(Scorers.DEFAULT_NAME, Map.of());

  @ParameterizedTest
  @ValueSource(
      strings = {
        "what a goal by Silva",
        "GOOOOOAAAL",
        "That is a worldie",
        "Kane 🔥🔥",
        "🥳",
        "I love this team",
        "we are killing it, sick finish",
        "KANE PogChamp PogChamp",
        "LETS GOOOO <3"
      })
  void scoresPositiveFootballText(String text) {
    assertThat(scoreText(text)).isGreaterThan(0.15f);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "another own goal",
        "we got robbed by VAR",
        "Kane 🤬",
        "🤮",
        "he is not good",
        "terrible defending",
        "this half ResidentSleeper",
        "Kane FeelsBadMan"
      })
  void scoresNegativeFootballText(String text) {
    assertThat(scoreText(text)).isLessThan(-0.15f);
  }

  @ParameterizedTest
  @ValueSource(strings = {"United take a free kick", "The match starts at 3pm"})
  void scoresFactualTextNearZero(String text) {
    assertThat(scoreText(text)).isBetween(-0.2f, 0.2f);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Die Mannschaft war heute überragend",
        "Qué partido tan increíble",
        "Quel match magnifique",
        "Che partita bellissima",
        "Que jogo maravilhoso",
        "مباراة رائعة",
        "bahut badhiya khela bhai",
        "오늘 경기 😍"
      })
  void scoresPositiveTextInOtherLanguages(String text) {
    assertThat(scoreText(text)).isGreaterThan(0.15f);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Das Spiel war nicht gut",
        "Qué desastre de partido",
        "Cet arbitre est une honte",
        "Che schifo di partita",
        "Que time horrível",
        "الحكم فاشل",
        "kya bakwas khel hai yaar"
      })
  void scoresNegativeTextInOtherLanguages(String text) {
    assertThat(scoreText(text)).isLessThan(-0.15f);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Сегодня команда играет дома",
        "Ottelu alkaa tänään kello kolme",
        "Drużyna gra dzisiaj u siebie",
        "Pertandingan dimulai jam tiga sore",
        "xkqj vbzw pfft gh",
        "今天的比赛三点开始",
        "오늘 경기는 세 시에 시작합니다",
        "การแข่งขันเริ่มบ่ายสามโมง"
      })
  void scoresUnsupportedLanguagesNearZero(String text) {
    assertThat(scoreText(text)).isBetween(-0.1f, 0.1f);
  }

  @ParameterizedTest
  @CsvSource({
    "Сегодня команда играет ужасно, ''",
    "Сегодня команда играет ужасно, en",
    "最高の試合だった, ''",
    "@fan https://example.com 今天的比赛三点开始, ''",
    "VAR 판정이 정말 이상하다고 생각합니다, ''",
    "क्या शानदार गोल है, hi",
    "Drużyna gra dzisiaj fatalnie, pl",
    "Drużyna gra dzisiaj fatalnie, ''",
    "Bu takım bugün çok kötü oynuyor, ''",
    "Pertandingan hari ini sangat membosankan, und",
    "امروز تیم ما خیلی بد بازی می‌کند, ''",
    "Fatalnie, pl",
    "Ottelu oli aivan surkea, FI_fi"
  })
  void reportsUnreadableTexts(String text, String language) {
    assertThat(SCORER.score(List.of(text), List.of(language))).containsExactly(Scorer.UNREADABLE);
  }

  @ParameterizedTest
  @CsvSource({
    "The match starts at three, ''",
    "I love this team so much, ja",
    "what a brilliant goal by 三笘, ''",
    "最高の試合だった 😍, ja",
    "😭, ru",
    "2-1, ru",
    "المباراة تبدأ الساعة الثالثة, ''",
    "xkqj vbzw pfft gh, ''",
    "xkqj vbzw pfft gh, und",
    "Lewandowski, ''",
    "Wojciech Szczęsny, ''",
    "Szczęsny Szczęsny Szczęsny, ''",
    "Błaszczykowski and Szczęsny are brilliant, ''",
    "Drużyna gra dzisiaj fatalnie 😭, ''"
  })
  void scoresReadableTexts(String text, String language) {
    assertThat(SCORER.score(List.of(text), List.of(language))).doesNotContain(Scorer.UNREADABLE);
  }

  @Test
  void scoresEmptyTextAsZero() {
    assertThat(SCORER.score(List.of())).isEmpty();
    assertThat(SCORER.score(List.of("", " \n", "@user https://example.com")))
        .containsExactly(0, 0, 0);
  }

  @Test
  void scoresEachTextIndependentlyOfItsBatch() {
    List<String> phrases = List.of("awful miss ", "", "what a lovely finish ", "corner ", "😍");
    List<String> texts =
        IntStream.range(0, 120)
            .mapToObj(index -> phrases.get(index % 5).repeat(1 + index % 3))
            .toList();
    float[] scores = SCORER.score(texts);
    for (int index = 0; index < texts.size(); index++) {
      assertThat(scores[index]).isEqualTo(scoreText(texts.get(index)));
    }
  }

  @Test
  void usesLanguageAsEvidence() {
    List<String> texts = List.of("die", "die", "die", "I love this team so much");
    float[] scores = SCORER.score(texts, List.of("en", "de-AT", "FI", "fi"));
    assertThat(scores[0]).isLessThan(scores[1] - 0.15f).isLessThan(scores[2] - 0.15f);
    assertThat(scores[3]).isGreaterThan(0.15f);
  }

  @Test
  void appliesLexiconBeyondTokenLimit() {
    String prefix = "the ball ".repeat(5000);
    assertThat(scoreText(prefix + "superb")).isGreaterThan(scoreText(prefix + "awful") + 0.3f);
  }

  @Property(seed = "3", tries = 40)
  void returnsScoresInRange(@ForAll @Size(max = 8) List<String> texts) {
    float[] scores = SCORER.score(texts);
    assertThat(scores).hasSize(texts.size());
    for (float score : scores) {
      assertThat(score).isBetween(-1f, 1f);
    }
  }

  @Test
  void ignoresTheWordsInALinkOrMention() {
    assertThat(
            List.of(
                "Https://example.com/worst/hate",
                "www.example.com/worst/hate",
                "@joão_hate",
                "@the.worst.fan"))
        .allSatisfy(
            markup ->
                assertThat(scoreText("what a goal " + markup))
                    .as(markup)
                    .isEqualTo(
                        scoreText(
                            "what a goal "
                                + (markup.startsWith("@") ? "@fan" : "https://example.com"))));
  }

  @Test
  void readsWordsThatOnlyResembleALinkOrFollowAMention() {
    assertThat(TextNormalizer.normalizeText("awww.so.good www.great @bob...awful @bob. bad"))
        .isEqualTo("awww.so.good www.great  ...awful  . bad");
  }

  @Test
  void keepsASmileyDirectlyAfterAMention() {
    assertThat(scoreText("@bob:)")).isEqualTo(scoreText("@bob :)"));
  }

  private static float scoreText(String text) {
    return SCORER.score(List.of(text))[0];
  }
}
