package dev.headstart.scorer.onnx;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class NativeLibraryCleanupTest {
  @Test
  @Timeout(120)
  void leavesNoTemporaryFilesAfterSigkill(@TempDir Path directory) throws Exception {
    Process process =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Djava.io.tmpdir=" + directory,
                "-cp",
                System.getProperty("java.class.path"),
                ScoringProcess.class.getName())
            .redirectErrorStream(true)
            .start();
    try {
      assertThat(process.inputReader(UTF_8).lines().anyMatch("scored 1"::equals)).isTrue();
    } finally {
      // Process.destroyForcibly would also close stdin, which lets the child exit normally.
      process.toHandle().destroyForcibly();
    }
    assertThat(process.waitFor()).isEqualTo(128 + 9);
    assertThat(directory).isEmptyDirectory();
  }

  /** Scores one text, then blocks until stdin closes. */
  static final class ScoringProcess {
    private ScoringProcess() {}

    public static void main(String[] arguments) throws IOException {
      System.out.println(
          "scored " + OnnxScorerTest.loadScorer(Map.of()).score(List.of("goal")).length);
      System.in.transferTo(OutputStream.nullOutputStream());
    }
  }
}
