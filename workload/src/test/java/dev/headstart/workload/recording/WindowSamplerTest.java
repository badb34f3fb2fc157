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
  void weightsAddUpToTheMessageCount(
      @ForAll @IntRange(max = 5000) int count,
      @ForAll @IntRange(min = 1, max = 60) int sampleSize) {
    WindowSampler sampler = new WindowSampler(sampleSize);
    sampler.addMessages(createMessages("text", count));
    List<MessageLine> lines = sampler.closeWindow(1000, 250);
    assertThat(lines)
        .hasSize(Math.min(count, sampleSize))
        .allMatch(line -> line.timeMs() >= 1000 && line.timeMs() < 1250);
    assertThat(lines.stream().mapToDouble(MessageLine::weight).sum()).isEqualTo(count);
  }

  @Test
  void samplesEarlyAndLateMessagesAlike() {
    WindowSampler sampler = new WindowSampler(400);
    sampler.addMessages(createMessages("early", 30_000));
    sampler.addMessages(createMessages("late", 10_000));
    assertThat(sampler.closeWindow(0, 250))
        .filteredOn(line -> line.text().equals("late"))
        .hasSizeBetween(70, 130);
  }

  @Test
  void marksTheStartOfASilenceOnce() {
    WindowSampler sampler = new WindowSampler(1);
    sampler.addMessages(createMessages("text", 9));
    assertThat(sampler.closeWindow(0, 250)).containsExactly(new MessageLine(0, "m", "", "text", 9));
    assertThat(sampler.closeWindow(250, 250)).containsExactly(new MessageLine(250, "m", "", "", 0));
    assertThat(sampler.closeWindow(500, 250)).isEmpty();
  }

  private static List<ScoredMessage> createMessages(String text, int count) {
    return Collections.nCopies(
        count, new ScoredMessage(0, 0, "m", null, null, null, text, 0f, null, 1, 0.0));
  }
}
