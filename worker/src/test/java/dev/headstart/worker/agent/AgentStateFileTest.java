package dev.headstart.worker.agent;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.control.LogPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AgentStateFileTest {
  /** Written by release 0.1. */
  private static final String VERSION_1_FILE =
      "SFNURgAAAAF7ImdlbmVyYXRlZF9pZCI6ImFnZW50LTk4ZTA5NzU4NjNkMiIsImZlbmNlIjp7ImVwb2NoIjo1"
          + "LCJwb3NpdGlvbiI6eyJ0ZXJtIjo1LCJpbmRleCI6OX19fSe4l5I=";

  @Test
  void readsFormatVersion1AndThenStoresTheCluster(@TempDir Path directory) throws IOException {
    Files.write(directory.resolve("agent.state"), Base64.getDecoder().decode(VERSION_1_FILE));
    AgentStateFile upgraded = new AgentStateFile(directory);
    assertThat(upgraded.getGeneratedId()).isEqualTo("agent-98e0975863d2");
    assertThat(upgraded.getFence()).isEqualTo(new Fence(null, 5, new LogPosition(5, 9)));

    Fence next = new Fence("cluster", 6, new LogPosition(6, 10));
    upgraded.saveFence(next);
    assertThat(new AgentStateFile(directory).getFence()).isEqualTo(next);
  }
}
