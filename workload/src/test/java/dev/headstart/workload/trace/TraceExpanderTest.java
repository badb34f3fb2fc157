package dev.headstart.workload.trace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.headstart.core.message.MatchEventType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.DoubleRange;
import org.junit.jupiter.api.Test;

class TraceExpanderTest {
  private record Scheduled(String match, long id, long timeUs) {}

  private static List<Scheduled> expandLines(List<TraceLine> lines, double scale, long stepUs)
      throws IOException {
    Path file = Files.createTempFile("trace", ".jsonl");
    TraceWriter.writeAll(new ArrayDeque<>(lines)::poll, file);
    List<Scheduled> messages = new ArrayList<>();
    var sink =
        new TraceExpander.Sink() {
          long nowUs;

          @Override
          public void acceptMessages(MessageSpan span, long fromIndex, long toIndex) {
            for (long index = fromIndex; index < toIndex; index++) {
              assertThat(span.getScheduledTimeUs(index)).isBetween(nowUs - stepUs, nowUs - 1);
              messages.add(
                  new Scheduled(
                      span.line().match(), span.firstId() + index, span.getScheduledTimeUs(index)));
            }
          }

          @Override
          public void acceptEvent(EventLine event) {
            assertThat(event.timeMs() * 1000).isBetween(nowUs - stepUs, nowUs - 1);
          }
        };
    try (TraceExpander expander = TraceExpander.open(file, TraceSummary.scanFile(file), scale)) {
      while (expander.advanceTo(sink.nowUs, sink)) {
        sink.nowUs += stepUs;
      }
    } finally {
      Files.delete(file);
    }
    return messages;
  }

  private static List<Long> listTimesMs(List<Scheduled> messages, String match) {
    return messages.stream()
        .filter(message -> message.match.equals(match))
        .map(message -> message.timeUs / 1000)
        .toList();
  }

  @Test
  void spreadsUntilTheNextLineOfTheSameMatchBeyondTheLookahead() throws IOException {
    List<Scheduled> messages =
        expandLines(
            List.of(
                new MessageLine(0, "m1", "", "", 2),
                new EventLine(100, "m1", "", MatchEventType.GOAL),
                new MessageLine(3000, "m2", "", "", 1),
                new MessageLine(10_000, "m1", "", "", 0.5)),
            2,
            50_000);
    assertThat(listTimesMs(messages, "m1")).containsExactly(0L, 2500L, 5000L, 7500L, 10_000L);
    assertThat(listTimesMs(messages, "m2")).containsExactly(3000L, 3500L);
  }

  @Property(seed = "11", tries = 60)
  void scheduleIsExactOrderedAndIndependentOfTheStep(
      @ForAll long seed, @ForAll @DoubleRange(min = 0.01, max = 3) double scale)
      throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    List<TraceLine> lines = new ArrayList<>();
    long timeMs = 0;
    double firstMatchWeight = 0;
    for (int index = 0; index < 40; index++) {
      timeMs += random.nextBoolean() ? random.nextInt(2) : random.nextInt(2500);
      MessageLine line =
          new MessageLine(timeMs, "m" + random.nextInt(3), "", "", random.nextInt(20));
      firstMatchWeight += line.match().equals("m0") ? line.weight() : 0;
      lines.add(line);
    }
    List<Scheduled> messages = expandLines(lines, scale, 7000);
    assertThat(messages).extracting(Scheduled::id).doesNotHaveDuplicates();
    assertThat((double) listTimesMs(messages, "m0").size())
        .isCloseTo(firstMatchWeight * scale, within(0.501));
    assertThat(listTimesMs(messages, "m0"))
        .isSorted()
        .isEqualTo(listTimesMs(expandLines(lines, scale, 60_000_000), "m0"));
  }
}
