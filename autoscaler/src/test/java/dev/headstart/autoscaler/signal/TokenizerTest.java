package dev.headstart.autoscaler.signal;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class TokenizerTest {
  @Test
  void normalizesCaseAndRepeatedLetters() {
    assertThat(Tokenizer.splitTokens("GOOOL!!! gol, ¡Qué golazo! 100"))
        .containsExactly("gol", "qué", "golazo", "100");
  }

  @Test
  void splitsEmojiAndUnspacedScripts() {
    assertThat(Tokenizer.splitTokens("wow⚽🔥进球了ok"))
        .containsExactly("wow", "⚽", "🔥", "进", "进球", "球了", "ok");
  }

  @Test
  void dropsMentionsAndMergesLinks() {
    assertThat(Tokenizer.splitTokens("@fan_1, see https://a.example/x?y=1 or http://b.example进球@"))
        .containsExactly("se", Tokenizer.LINK_TOKEN, "or", "进", "进球");
  }

  @Property(seed = "11", tries = 500)
  void boundsTheTokensOfArbitraryBytes(@ForAll byte[] bytes) {
    assertThat(Tokenizer.splitTokens(new String(bytes, StandardCharsets.UTF_8)))
        .hasSizeLessThanOrEqualTo(Tokenizer.MAX_TOKEN_COUNT)
        .doesNotHaveDuplicates()
        .allSatisfy(
            token -> assertThat(token.length()).isBetween(1, Tokenizer.MAX_WORD_LENGTH + 1));
  }
}
