package dev.headstart.workload.heldout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.headstart.workload.generator.Scenario;
import dev.headstart.workload.trace.GroundTruth;
import dev.headstart.workload.trace.LineSource;
import dev.headstart.workload.trace.MessageLine;
import dev.headstart.workload.trace.TraceLine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HeldOutNightTest {
  @Property(seed = "5", tries = 200)
  void drawsBurstsWithinTheContract(@ForAll long seed) {
    GroundTruth truth = new HeldOutNight(seed).getGroundTruth();
    assertThat(truth.bursts())
        .hasSizeBetween(10, 14)
        .allSatisfy(
            burst -> {
              assertThat(burst.peakRate()).isBetween(149_999.0, 600_000.0);
              assertThat(burst.peakMs() - burst.onsetMs()).isBetween(10_000L, 20_000L);
              assertThat(burst.peakMs() - burst.warningMs()).isBetween(30_000L, 90_000L);
            });
    assertThat(truth.decoys()).hasSize(3 * truth.bursts().size());
  }

  @Test
  void linesAgreeWithGroundTruth(@TempDir Path directory) throws IOException {
    HeldOutNight night = new HeldOutNight(1);
    double[] rates = new double[HeldOutNight.DURATION_S];
    int[][] alteredCounts = new int[HeldOutNight.MATCH_COUNT][HeldOutNight.DURATION_S];
    try (LineSource lines = night.openLines(readBackground(directory, 1_000))) {
      for (TraceLine line = lines.readLine(); line != null; line = lines.readLine()) {
        if (line instanceof MessageLine message) {
          int second = (int) (message.timeMs() / 1000);
          rates[second] += message.weight();
          if (!message.text().equals("real")) {
            alteredCounts[message.match().charAt(1) - '1'][second]++;
          }
        }
      }
    }
    assertThat(rates[0]).isCloseTo(40_000, withinPercentage(5));
    assertThat(Arrays.stream(rates).max().orElseThrow()).isBetween(590_000.0, 600_000.0);
    for (GroundTruth.Burst burst : night.getGroundTruth().bursts()) {
      int peakS = (int) (burst.peakMs() / 1000);
      assertThat(rates[peakS]).isCloseTo(burst.peakRate(), withinPercentage(5));
      if (burst.warning().startsWith("text")) {
        int[] counts = alteredCounts[burst.match().charAt(1) - '1'];
        // Each second has 100 lines, of which a warning alters at least 10%.
        assertThat(Arrays.stream(counts, peakS - 28, peakS - 20).sum()).isGreaterThan(50);
      }
    }
  }

  @Test
  void rejectsMissingOrShortBackground(@TempDir Path directory) {
    assertThatThrownBy(() -> Scenario.HELD_OUT_NIGHT.createPlan(1))
        .hasMessageContaining("--background");
    assertThatThrownBy(() -> readBackground(directory, 999))
        .hasMessageContaining("999 non-blank texts");
  }

  private static BackgroundTexts readBackground(Path directory, int textCount) throws IOException {
    return BackgroundTexts.readTrace(
        Files.write(
            directory.resolve("background.jsonl"),
            IntStream.range(0, textCount)
                .mapToObj("{\"time_ms\": %d, \"match\": \"m\", \"text\": \"real\"}"::formatted)
                .toList()));
  }
}
