package dev.headstart.scorer.minilm;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChatTokenizerTest {
  private static final ChatTokenizer TOKENIZER = new ChatTokenizer(16);

  @ParameterizedTest
  @CsvSource({
    "AGÜERO,aguero",
    "a\tb,a b",
    "ＧＯＡＬ,goal",
    "GOOOOAAAL goooood,goal good",
    "#NotMyTeam,not my team",
    "RT @fan_1: wow https://example.com/a?b,wow",
    "goal🔥🔥,goal 🔥 🔥",
    "goal 中国,goal"
  })
  void normalizesText(String text, String equivalent) {
    assertThat(tokenizeText(text)).isNotEmpty().isEqualTo(tokenizeText(equivalent));
  }

  @Test
  void keepsEmojiAndEmotesWhole() {
    assertThat(tokenizeText("🔥 🤬 OMEGALUL")).hasSize(3).doesNotHaveDuplicates();
  }

  @Test
  void truncatesInsideWord() {
    assertThat(tokenizeText("a " + "embeddings ".repeat(9))).hasSize(16);
  }

  @Property(seed = "2", tries = 300)
  void respectsTokenLimit(@ForAll String text) {
    assertThat(tokenizeText(text)).hasSizeLessThanOrEqualTo(16);
  }

  private static int[] tokenizeText(String text) {
    return TOKENIZER.tokenizeText(TextNormalizer.normalizeText(text));
  }
}
