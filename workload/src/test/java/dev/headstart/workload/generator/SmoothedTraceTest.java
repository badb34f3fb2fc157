package dev.headstart.workload.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.headstart.workload.trace.MessageLine;
import dev.headstart.workload.trace.TraceLine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SmoothedTraceTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 7, 2500})
  void keepsEveryTextOfOneTimestamp(int textCount, @TempDir Path directory) throws IOException {
    List<String> texts = IntStream.range(0, textCount).mapToObj(index -> "text " + index).toList();
    Path recording = directory.resolve("recording.jsonl");
    Files.write(
        recording,
        texts.stream()
            .map(text -> "{\"time_ms\": 0, \"match\": \"m\", \"text\": \"" + text + "\"}")
            .toList());

    List<MessageLine> lines = new ArrayList<>();
    try (SmoothedTrace trace = new SmoothedTrace(recording, 1, 40_000)) {
      for (TraceLine line = trace.readLine(); line != null; line = trace.readLine()) {
        lines.add((MessageLine) line);
      }
    }

    assertThat(lines.stream().map(MessageLine::text).distinct()).isEqualTo(texts);
    assertThat(lines).extracting(MessageLine::timeMs).isSorted();
    assertThat(lines).allMatch(line -> line.weight() >= 1);
    assertThat(lines.stream().mapToDouble(MessageLine::weight).sum())
        .isCloseTo(40_000, within(2.0));
  }
}
