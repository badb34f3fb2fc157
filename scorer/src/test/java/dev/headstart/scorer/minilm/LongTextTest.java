package dev.headstart.scorer.minilm;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.scorer.Scorer;
import dev.headstart.scorer.Scorers;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LongTextTest {
  private static final int TEXT_CHARS = 500_000;

  /** Linear time is a few seconds in all. Quadratic time is over 10 minutes for one text. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void scoresRepetitiveTextsOfTheLargestLineSize() {
    List<String> units =
        List.of(
            "\u0301\u0316",
            "\u0301",
            "\u0F73",
            "Σ",
            "\uFDFA",
            "Σ'",
            "Σ".repeat(99) + " ",
            "İ",
            "xq".repeat(48) + "🔥 ",
            "RT ",
            "@",
            "#",
            "http:/",
            ":) ",
            "a'",
            "😍",
            "中");

    try (Scorer scorer = Scorers.load("minilm", Map.of())) {
      for (String unit : units) {
        String text = "goal" + unit.repeat(TEXT_CHARS / unit.length());
        assertThat(scorer.score(List.of(text))[0]).isBetween(-1f, 1f);
      }
    }
  }
}
