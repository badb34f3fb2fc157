package dev.headstart.workload.trace;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.report.GroundTruth;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class GroundTruthPipeTest {
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void isWrittenBesideANamedPipe(@TempDir Path directory) throws Exception {
    Path pipe = directory.resolve("night.jsonl");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();

    GroundTruthFile.writeBeside(
        pipe, new GroundTruth(GroundTruth.VERSION, "demo", 1, "", List.of(), List.of()));
    assertThat(directory.resolve("night.truth.json")).content().contains("demo");
  }
}
