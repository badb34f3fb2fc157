package dev.headstart.scorer.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScorerBenchmarkTest {
  @TempDir Path directory;

  @Test
  void printsRateLast() throws IOException {
    Path file = Files.writeString(directory.resolve("texts.txt"), "goal\r\n\r\nmiss\r\n");
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    ScorerBenchmark.runBenchmark(
        List.of(file.toString(), "paced", "wait_ms=0"),
        Duration.ofMillis(10),
        new PrintStream(output, true, UTF_8));
    assertThat(output.toString(UTF_8))
        .contains("2 texts")
        .containsPattern("\\n50 per call: [0-9.]+ messages/s$");
  }

  @Test
  void readsMessageTextsFromGzipTrace() throws IOException {
    Path file = directory.resolve("trace.jsonl.gz");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write(
          "{\"text\": \"a\"}\n{\"event\": \"goal\"}\n\n{\"text\": \"b\"}\n".getBytes(UTF_8));
    }
    assertThat(TextFiles.readTexts(file)).containsExactly("a", "b");
  }

  @Test
  void rejectsFileWithoutTexts() throws IOException {
    Path file = Files.writeString(directory.resolve("empty.txt"), "\n");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> TextFiles.readTexts(file))
        .withMessageContaining("contains no texts");
  }
}
