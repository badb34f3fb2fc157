package dev.headstart.workload.heldout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.headstart.report.GroundTruth;
import dev.headstart.report.GroundTruth.Burst;
import dev.headstart.workload.generator.Scenario;
import dev.headstart.workload.trace.EventLine;
import dev.headstart.workload.trace.LineSource;
import dev.headstart.workload.trace.MessageLine;
import dev.headstart.workload.trace.TraceLine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeldOutNightTest {
  private static final Pattern NON_PHRASE = Pattern.compile("<[0-9]+>|!");
  private static final BackgroundTexts BACKGROUND =
      new BackgroundTexts(IntStream.range(0, 1000).mapToObj(index -> "<" + index + ">").toList());

  @Test
  void keepsEveryPlanWithinTheContract() {
    for (long seed = 0; seed < 500; seed++) {
      GroundTruth truth = new HeldOutNight(seed).getGroundTruth();
      assertThat(truth).isEqualTo(new HeldOutNight(seed).getGroundTruth());
      assertThat(truth.bursts()).hasSizeBetween(10, 12);
      assertThat(truth.decoys()).hasSize(3 * truth.bursts().size());
      assertThat(truth.bursts())
          .filteredOn(burst -> burst.warning().equals("text"))
          .hasSizeBetween(4, 5);
      assertThat(truth.bursts())
          .filteredOn(burst -> burst.peakRate() == 600_000)
          .filteredOn(burst -> burst.peakMs() - burst.warningMs() == 30_000)
          .extracting(burst -> burst.peakMs() - burst.onsetMs())
          .contains(10_000L, 20_000L);
      for (Burst burst : truth.bursts()) {
        assertThat(burst.peakMs() - burst.warningMs()).isBetween(30_000L, 90_000L);
        assertThat(burst.peakMs() - burst.onsetMs()).isBetween(10_000L, 20_000L);
        assertThat(burst.peakRate()).isBetween(150_000.0, 600_000.0);
        assertThat(burst.hotKeyShare()).isBetween(0.25, 0.8);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void generatesLinesThatMatchTheGroundTruth(long seed) {
    HeldOutNight night = new HeldOutNight(seed);
    double[] rates = new double[HeldOutNight.DURATION_S];
    int[] lineCounts = new int[rates.length];
    int[][] phraseCounts = new int[3][rates.length];
    List<EventLine> events = new ArrayList<>();
    try (LineSource lines = night.openLines(BACKGROUND);
        LineSource copy = night.openLines(BACKGROUND)) {
      long previousMs = 0;
      for (TraceLine line = lines.readLine(); line != null; line = lines.readLine()) {
        if (line.timeMs() < previousMs || !line.equals(copy.readLine())) {
          throw new AssertionError("unsorted or nondeterministic line: " + line);
        }
        previousMs = line.timeMs();
        int second = (int) (previousMs / 1000);
        lineCounts[second]++;
        if (line instanceof MessageLine message) {
          rates[second] += message.weight();
          phraseCounts[line.match().charAt(1) - '1'][second] +=
              isSignalText(message.text()) ? 1 : 0;
        } else {
          events.add((EventLine) line);
        }
      }
    }
    assertThat(events).isEqualTo(night.getEvents());
    for (Burst burst : night.getGroundTruth().bursts()) {
      assertThat(rates[(int) (burst.peakMs() / 1000)])
          .isCloseTo(burst.peakRate(), withinPercentage(10));
      assertWarning(burst, events, phraseCounts[burst.match().charAt(1) - '1']);
    }
    assertThat(Arrays.stream(lineCounts).max().orElseThrow()).isLessThanOrEqualTo(400);
    Arrays.sort(rates);
    assertThat(rates[rates.length / 2]).isCloseTo(40_000, withinPercentage(5));
    assertThat(rates[rates.length - 1]).isBetween(580_000.0, 600_000.0);
  }

  /** Excludes a burst's own phrases, whose decay can overlap the next warning. */
  private static boolean isSignalText(String text) {
    String phrase = NON_PHRASE.matcher(text).replaceAll("").strip().toLowerCase(Locale.ROOT);
    return !phrase.isEmpty()
        && !PhraseSet.GOAL.phrases.contains(phrase)
        && !PhraseSet.DISMISSAL.phrases.contains(phrase);
  }

  private static void assertWarning(Burst burst, List<EventLine> events, int[] phraseCounts) {
    boolean hasEvent =
        events.stream()
            .filter(event -> event.match().equals(burst.match()))
            .map(EventLine::timeMs)
            .anyMatch(timeMs -> timeMs >= burst.warningMs() && timeMs <= burst.peakMs() - 30_000);
    assertThat(hasEvent).isEqualTo(burst.warning().contains("event"));
    boolean hasText = burst.warning().contains("text");
    for (int end = (int) (burst.warningMs() / 1000) + 6; end <= burst.onsetMs() / 1000; end++) {
      // The lower bound is the 5% minimum less two standard errors of a 625-line sample.
      double share = Arrays.stream(phraseCounts, end - 5, end).sum() / 625.0;
      assertThat(share).isBetween(hasText ? 0.032 : 0, hasText ? 0.5 : 0);
    }
  }

  @Test
  void rejectsMissingOrShortBackground(@TempDir Path directory) throws IOException {
    assertThatThrownBy(() -> Scenario.HELD_OUT_NIGHT.createPlan(1))
        .hasMessageContaining("--background");
    Path trace = directory.resolve("short.jsonl");
    Files.writeString(trace, "{\"time_ms\":0,\"match\":\"m1\",\"text\":\"one\"}\n");
    assertThatThrownBy(() -> BackgroundTexts.readTrace(trace)).hasMessageContaining("least 1000");
  }
}
