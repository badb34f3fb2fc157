package dev.headstart.scorer.minilm;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WordPieceTokenizerTest {
  private static final WordPieceTokenizer TOKENIZER = new WordPieceTokenizer(16);

  @Test
  void producesBertTokenIds() {
    assertThat(tokenizeText("Hello, world!")).containsExactly(101, 7592, 1010, 2088, 999, 102);
    assertThat(tokenizeText("embeddings")).containsExactly(101, 7861, 8270, 4667, 2015, 102);
    assertThat(tokenizeText("")).containsExactly(101, 102);
  }

  @ParameterizedTest
  @CsvSource({"AGÜERO,aguero", "中国,中 国", "a\tb,a b"})
  void normalizesText(String text, String equivalent) {
    assertThat(tokenizeText(text)).isEqualTo(tokenizeText(equivalent));
  }

  @Test
  void mapsEmojiAndOverlongWordsToUnknown() {
    assertThat(tokenizeText("🔥 " + "a🔥".repeat(50_000))).containsExactly(101, 100, 100, 102);
  }

  @Test
  void truncatesInsideWord() {
    assertThat(tokenizeText("embeddings ".repeat(9))).hasSize(16).endsWith(8270, 102);
  }

  @Property(seed = "2", tries = 300)
  void respectsTokenLimit(@ForAll String text) {
    assertThat(tokenizeText(text)).hasSizeBetween(2, 16).startsWith(101).endsWith(102);
  }

  private static int[] tokenizeText(String text) {
    return TOKENIZER.tokenizeText(WordPieceTokenizer.normalizeText(text));
  }
}
