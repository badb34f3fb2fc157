package dev.headstart.workload.trace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.report.GroundTruth;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GroundTruthTest {
  private static final String LINE = "{\"time_ms\":0,\"match\":\"m\",\"text\":\"%s\"}\n";
  private static final GroundTruth TRUTH =
      new GroundTruth(GroundTruth.VERSION, "demo", 1, "football", List.of(), List.of());

  @TempDir Path directory;

  @BeforeEach
  void writeTraceAndTruth() throws IOException {
    Path trace = directory.resolve("night.jsonl.gz");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(trace))) {
      output.write(LINE.formatted("goal").getBytes(StandardCharsets.UTF_8));
    }
    GroundTruthFile.writeBeside(trace, TRUTH);
  }

  @Test
  void appliesToTheDecompressedTraceButToNoOtherOfItsStem() throws IOException {
    Path plain = directory.resolve("night.jsonl");
    try (InputStream input =
        new GZIPInputStream(Files.newInputStream(directory.resolve("night.jsonl.gz")))) {
      Files.copy(input, plain);
    }
    assertThat(GroundTruthFile.readBeside(plain)).contains(TRUTH);

    Files.writeString(plain, LINE.formatted("corner"));
    assertThat(GroundTruthFile.readBeside(plain)).isEmpty();
  }

  @Test
  void isNotReplacedForAnotherTraceOfItsStem() throws IOException {
    Path other = Files.writeString(directory.resolve("other.jsonl"), LINE.formatted("corner"));

    assertThatThrownBy(
            () ->
                TraceOutputs.prepareGeneratedTrace(
                    directory.resolve("night.jsonl"), () -> TraceReader.open(other)))
        .hasMessageContaining("night.truth.json is the ground truth of");
  }

  @Test
  void refusesARecordingOnlyBesideATruthWithoutAHash() throws IOException {
    Path recording = directory.resolve("night.jsonl");
    TraceOutputs.prepareRecording(recording);
    Path truth = GroundTruthFile.getPathBeside(recording);
    Files.writeString(truth, Files.readString(truth).replace("trace_sha256", "unknown"));

    assertThatThrownBy(() -> TraceOutputs.prepareRecording(recording))
        .hasMessageContaining("would be judged by");
  }
}
