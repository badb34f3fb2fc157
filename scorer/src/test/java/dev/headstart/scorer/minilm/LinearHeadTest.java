package dev.headstart.scorer.minilm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class LinearHeadTest {
  private static final String TEXT = new LinearHead(new double[] {0.5, -2}).formatText();

  @Test
  void parsesFormattedTextWithCrlfAndClampsScores() {
    LinearHead head = LinearHead.parseText(TEXT.replace("\n", "\r\n"));
    assertThat(head.predictScore(new float[] {1, 0})).isEqualTo(0.5f);
    assertThat(head.predictScore(new float[] {0, 1})).isEqualTo(-1f);
  }

  @Property(seed = "4", tries = 200)
  void rejectsCorruptedText(@ForAll int position, @ForAll byte insertedNumber) {
    String corrupted =
        new StringBuilder(TEXT)
            .insert(Math.floorMod(position, TEXT.length()), insertedNumber)
            .toString();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> LinearHead.parseText(corrupted))
        .withMessageContaining("header");
  }
}
