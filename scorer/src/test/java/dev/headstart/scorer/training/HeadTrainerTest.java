package dev.headstart.scorer.training;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeadTrainerTest {
  @Test
  void parsesRowsWithBomCrlfAndBlankLines() {
    assertThat(LabelledText.parseRows("\uFEFF# comment\r\n1\t2\tgood\r\n\r\n2\t-4.0\tbad\r\n"))
        .containsExactly(new LabelledText("good", 0.5), new LabelledText("bad", -1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"1,2,good", "1\t5\tgood", "1\tNaN\tgood"})
  void reportsLineNumberOfInvalidRow(String row) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> LabelledText.parseRows("\n" + row))
        .withMessageStartingWith("line 2");
  }

  @Test
  void fitsClosedFormRidgeSolutionOnSelectedColumns() {
    Dataset dataset =
        new Dataset(List.of(new float[] {7, 1}, new float[] {3, -2}), List.of(0.5, -1.0));
    // x'y / (x'x + penalty) = 2.5 / (5 + 5)
    assertThat(dataset.fitRidge(1, 2, 5).predictScore(new float[] {9, 1}))
        .isCloseTo(0.25f, within(1e-6f));
  }

  @Test
  void reportsHeldOutCorrelationForEachFeatureSet() {
    ByteArrayOutputStream report = new ByteArrayOutputStream();
    new HeadTrainer(LabelledText.parseRows("1\t3\tgreat day\n2\t-3\tawful day\n".repeat(10)))
        .trainHead(new PrintStream(report, true, UTF_8));
    assertThat(report.toString(UTF_8).lines().skip(1))
        .hasSize(3)
        .allMatch(line -> line.matches("(embedding|lexicon|both) +[0-9.]+ +1\\.000 .*"));
  }
}
