package dev.headstart.worker.agent;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.Json;
import dev.headstart.core.control.WorkerState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFileTest {
  @TempDir Path directory;

  @Test
  void addsPidsAndRemovesAPartialLine() throws IOException {
    Files.writeString(directory.resolve("history.jsonl"), "{}\n{\"time_");
    HistoryFile history = new HistoryFile(directory, 10_000);
    history.appendEvent(new AgentEvent.Spawn("w1", 42));
    history.appendEvent(
        new AgentEvent.Transition("w1", WorkerState.STARTING, WorkerState.HOT, "assigned"));
    history.flush();

    List<String> lines = Files.readAllLines(directory.resolve("history.jsonl"));
    assertThat(lines).hasSize(3).startsWith("{}");
    assertThat(Json.MAPPER.readTree(lines.get(1)).get("time_ms").asLong()).isPositive();
    assertThat(lines.get(2))
        .endsWith(
            "\"event\":\"transition\",\"worker_id\":\"w1\",\"from\":\"starting\",\"to\":\"hot\",\"reason\":\"assigned\",\"pid\":42}");
  }

  @Test
  void keepsTwoBoundedGenerations() throws IOException {
    HistoryFile history = new HistoryFile(directory, 1000);
    for (int index = 0; index < 100; index++) {
      history.appendEvent(new AgentEvent.Command(1, 1, index, true, null, 0, 0));
      history.flush();
    }

    try (Stream<Path> files = Files.list(directory)) {
      assertThat(files.map(file -> file.toFile().length()))
          .hasSizeBetween(1, 2)
          .allMatch(size -> size < 1200);
    }
  }
}
