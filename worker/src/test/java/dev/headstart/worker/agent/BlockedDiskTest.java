package dev.headstart.worker.agent;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.core.control.LogPosition;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A named pipe without a reader blocks its writer, as a hung disk does. */
@EnabledOnOs(OS.LINUX)
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BlockedDiskTest {
  @TempDir Path directory;

  @Test
  void historyFlushReturnsAndWritesOnceTheFileIsUnblocked() throws Exception {
    HistoryFile history = new HistoryFile(directory, 1 << 20);
    history.appendEvent(new AgentEvent.Spawn("first", 1));
    history.flush();
    Path pipe = createPipe("history.jsonl");

    history.appendEvent(new AgentEvent.Spawn("second", 2));
    history.flush();

    try (InputStream input = Files.newInputStream(pipe)) {
      assertThat(new String(input.readAllBytes(), UTF_8)).contains("second");
    }
  }

  @Test
  void fenceWriteFailsAndKeepsThePreviousFence() throws Exception {
    AgentStateFile state = new AgentStateFile(directory);
    createPipe("agent.state.tmp");

    assertThatThrownBy(() -> state.saveFence(new Fence("cluster", 1, new LogPosition(1, 1))))
        .hasMessageContaining("blocked");
    assertThat(state.getFence()).isEqualTo(Fence.INITIAL);
  }

  private Path createPipe(String name) throws IOException, InterruptedException {
    Path pipe = directory.resolve(name);
    Files.deleteIfExists(pipe);
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    return pipe;
  }
}
