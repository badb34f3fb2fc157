package dev.headstart.workload.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.headstart.core.message.MatchEventType;
import dev.headstart.report.GroundTruth;
import dev.headstart.workload.trace.EventLine;
import dev.headstart.workload.trace.GroundTruthFile;
import dev.headstart.workload.trace.LineSource;
import dev.headstart.workload.trace.MessageLine;
import dev.headstart.workload.trace.TraceLine;
import dev.headstart.workload.trace.TraceWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.DeflaterOutputStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class GeneratorTest {
  private static List<TraceLine> readAll(LineSource source) {
    try (source) {
      return Stream.generate(source::readLine).takeWhile(Objects::nonNull).toList();
    }
  }

  private static double sumWeights(
      List<TraceLine> lines, int startS, int endS, Predicate<TraceLine> filter) {
    return lines.stream()
        .filter(filter)
        .filter(line -> line.timeMs() >= startS * 1000L && line.timeMs() < endS * 1000L)
        .mapToDouble(line -> line instanceof MessageLine message ? message.weight() : 0)
        .sum();
  }

  @Property(seed = "3", tries = 100)
  void referenceNightHasTheReferenceRanges(@ForAll long seed) {
    GroundTruth truth = Scenario.REFERENCE_NIGHT.createPlan(seed).getTruth();
    assertThat(truth.bursts())
        .hasSizeBetween(10, 14)
        .allSatisfy(
            burst -> {
              assertThat(burst.peakRate()).isBetween(150_000.0, 600_000.0);
              assertThat(burst.peakMs() - burst.onsetMs()).isBetween(10_000L, 20_000L);
              assertThat(burst.peakMs() - burst.warningMs()).isBetween(30_000L, 90_000L);
              assertThat(burst.hotKeyShare()).isBetween(0.25, 0.8);
            });
    assertThat(truth.bursts()).extracting(GroundTruth.Burst::warning).contains("text", "event");
    assertThat(truth.bursts())
        .filteredOn(
            burst -> burst.peakRate() == 600_000 && burst.peakMs() - burst.warningMs() == 30_000)
        .extracting(burst -> burst.peakMs() - burst.onsetMs())
        .containsExactlyInAnyOrder(10_000L, 20_000L);
    assertThat(truth.decoys())
        .hasSize(3 * truth.bursts().size())
        .filteredOn(decoy -> decoy.kind().equals("lookalike"))
        .hasSameSizeAs(truth.bursts());
  }

  @Test
  void hotKeyTraceHasItsRatesAndItsKeyShare() {
    List<TraceLine> lines = readAll(Scenario.HOT_KEY.createPlan(5).openLines());
    String scorer =
        lines.stream().filter(EventLine.class::isInstance).findFirst().orElseThrow().player();
    double peakCount = sumWeights(lines, 55, 65, line -> true);
    assertThat(sumWeights(lines, 0, 10, line -> true)).isCloseTo(400_000, withinPercentage(3));
    assertThat(peakCount).isBetween(5_850_000.0, 6_010_000.0);
    assertThat(
            sumWeights(
                    lines,
                    55,
                    65,
                    line -> line.match().equals("m1") && line.player().equals(scorer))
                / (peakCount - 400_000))
        .isCloseTo(0.8, within(0.04));
  }

  @ParameterizedTest
  @EnumSource(Vocabulary.class)
  void seedDeterminesASortedTrace(Vocabulary vocabulary) {
    List<TraceLine> lines = readAll(Scenario.DEMO.createPlan(1, vocabulary).openLines());
    assertThat(lines)
        .isSortedAccordingTo(Comparator.comparingLong(TraceLine::timeMs))
        .isEqualTo(readAll(Scenario.DEMO.createPlan(1, vocabulary).openLines()))
        .isNotEqualTo(readAll(Scenario.DEMO.createPlan(2, vocabulary).openLines()));
  }

  @ParameterizedTest
  @EnumSource(Vocabulary.class)
  void everyTopicExpandsCompletely(Vocabulary vocabulary) {
    MatchTexts texts = new MatchTexts(vocabulary.loadGrammar(), new SplittableRandom(1));
    for (Topic topic : Topic.values()) {
      Episode episode =
          new Episode(0, topic, new Envelope(0, 1, RampShape.LINEAR, 1, 1), 1, 0, 0, 1);
      assertThat(Stream.generate(() -> texts.createEpisodeText(episode)).limit(2000))
          .noneMatch(text -> text.isBlank() || text.contains("{"));
    }
  }

  @ParameterizedTest
  @EnumSource(value = Scenario.class, mode = EnumSource.Mode.EXCLUDE, names = "HELD_OUT_NIGHT")
  void burstWindowsLieInsideTheTraceAndTruthIsReadBack(Scenario scenario, @TempDir Path directory)
      throws IOException {
    TracePlan plan = scenario.createPlan(9);
    assertThat(plan.getTruth().bursts())
        .allMatch(
            burst ->
                burst.warningMs() > 0 && burst.peakMs() + 30_000 <= plan.getDurationS() * 1000L);
    GroundTruthFile.writeBeside(
        Files.createFile(directory.resolve("trace.jsonl.gz")), plan.getTruth());
    Files.createFile(directory.resolve("trace.jsonl"));
    assertThat(GroundTruthFile.readBeside(directory.resolve("trace.jsonl")))
        .contains(plan.getTruth());
  }

  /** Real tweets: a mean of 77 bytes, and a deflate ratio of 3.1 in blocks of 1,000. */
  @Test
  void textsHaveTheLengthAndCompressibilityOfRealTweets() throws IOException {
    LineSource source = Scenario.STEADY.createPlan(1).openLines();
    byte[] block =
        Stream.generate(() -> ((MessageLine) source.readLine()).text())
            .limit(1000)
            .collect(Collectors.joining("\n"))
            .getBytes(StandardCharsets.UTF_8);
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream output = new DeflaterOutputStream(compressed)) {
      output.write(block);
    }
    assertThat(block.length / 1000.0 - 1).isCloseTo(77, withinPercentage(10));
    assertThat((double) block.length / compressed.size()).isCloseTo(3.1, withinPercentage(12));
  }

  @Test
  void smoothingRemovesSamplingNoiseAndKeepsTheBurstAndTheTimes(@TempDir Path directory)
      throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    ArrayDeque<TraceLine> recorded =
        new ArrayDeque<>(List.of(new EventLine(0, "m1", "", MatchEventType.KICKOFF)));
    for (double timeS = 0;
        timeS < 300;
        timeS += random.nextExponential() / (timeS < 240 ? 10 : 50)) {
      recorded.add(
          new MessageLine((long) (1000 * timeS), "m1", "", timeS < 240 ? "quiet" : "goal", 1));
    }
    Path file = directory.resolve("recorded.jsonl");
    TraceWriter.writeAll(recorded::poll, file);
    List<TraceLine> lines = readAll(new SmoothedTrace(file, 10, 40_000));
    assertThat(lines)
        .isSortedAccordingTo(Comparator.comparingLong(TraceLine::timeMs))
        .filteredOn(EventLine.class::isInstance)
        .hasSize(1);
    assertThat(
            IntStream.range(10, 230)
                .mapToDouble(second -> sumWeights(lines, second, second + 1, line -> true)))
        .allMatch(rate -> rate > 26_000 && rate < 54_000);
    assertThat(sumWeights(lines, 255, 295, line -> true) / 40)
        .isCloseTo(200_000, withinPercentage(15));
    assertThat(
            sumWeights(
                lines,
                0,
                240,
                line -> line instanceof MessageLine message && message.text().equals("goal")))
        .isZero();
  }
}
