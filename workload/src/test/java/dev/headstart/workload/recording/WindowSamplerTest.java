package dev.headstart.workload.recording;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.client.ScoredMessage;
import dev.headstart.workload.trace.MessageLine;
import java.util.Collections;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class WindowSamplerTest {
  @Property(seed = "1", tries = 100)
  void weightsAddUpToTheOfferedCount(
      @ForAll @IntRange(min = 1, max = 5000) int scoredCount,
      @ForAll @IntRange(max = 5000) int refusedCount,
      @ForAll @IntRange(min = 1, max = 60) int sampleSize) {
    WindowSampler sampler = new WindowSampler(sampleSize, 99);
    sampler.addMessages(createMessages("text", scoredCount));
    sampler.adjustCount(100_250, "m", refusedCount);
    assertThat(sampler.closeSecond()).isEmpty();
    List<MessageLine> lines = sampler.closeSecond();
    assertThat(lines)
        .hasSize(Math.min(scoredCount, sampleSize))
        .allMatch(line -> line.timeMs() >= 1000 && line.timeMs() < 2000);
    assertThat(lines.stream().mapToDouble(MessageLine::weight).sum())
        .isEqualTo(scoredCount + refusedCount);
  }

  @Test
  void omitsMessagesThatWereReceivedBeforeTheRecording() {
    WindowSampler sampler = new WindowSampler(1, 101);
    sampler.addMessages(createMessages("backlog", 9));

    assertThat(sampler.closeSecond()).isEmpty();
  }

  @Test
  void samplesEarlyAndLateMessagesAlike() {
    WindowSampler sampler = new WindowSampler(400, 100);
    sampler.addMessages(createMessages("early", 30_000));
    sampler.addMessages(createMessages("late", 10_000));
    assertThat(sampler.closeSecond())
        .filteredOn(line -> line.text().equals("late"))
        .hasSizeBetween(70, 130);
  }

  @Test
  void repeatsTheTextsOfARefusedSecondAndMarksASilenceOnce() {
    WindowSampler sampler = new WindowSampler(1, 100);
    sampler.addMessages(createMessages("text", 9));
    sampler.adjustCount(101_000, "m", 50);
    assertThat(sampler.closeSecond()).containsExactly(new MessageLine(0, "m", "", "text", 9));
    assertThat(sampler.closeSecond()).containsExactly(new MessageLine(1000, "m", "", "text", 50));
    assertThat(sampler.closeSecond()).containsExactly(new MessageLine(2000, "m", "", "", 0));
    assertThat(sampler.closeSecond()).isEmpty();
  }

  private static List<ScoredMessage> createMessages(String text, int count) {
    return Collections.nCopies(
        count,
        new ScoredMessage(
            0, 0, "m", null, null, null, text, 0f, null, 1, 0.0, 100_500L, "model:1", null));
  }
}
