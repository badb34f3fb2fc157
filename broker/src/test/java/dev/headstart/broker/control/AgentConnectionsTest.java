package dev.headstart.broker.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.control.AgentReport;
import dev.headstart.core.control.LaunchFailures;
import dev.headstart.core.control.LogPosition;
import dev.headstart.core.net.Connection;
import dev.headstart.core.net.MessageType;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AgentConnectionsTest {
  private static final class OpenConnection implements Connection {
    @Override
    public void send(MessageType type, byte[] payload) {}

    @Override
    public CompletableFuture<byte[]> request(MessageType type, byte[] payload, Duration timeout) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void onClose(Runnable action) {}

    @Override
    public void close() {}
  }

  /** The first agent to report has the epoch 2 and the log index 5. */
  @ParameterizedTest
  @CsvSource({"3, 5, true", "2, 6, true", "2, 5, false", "2, 4, false", "0, 0, false"})
  void secondAgentTakesTheIdOnlyWithALaterFence(long epoch, long index, boolean expectedOwner) {
    AgentConnections agents = new AgentConnections();
    Connection first = new OpenConnection();
    assertThat(agents.registerReport(first, createReport(1, 2, 5), 0)).isTrue();

    assertThat(agents.registerReport(new OpenConnection(), createReport(2, epoch, index), 100))
        .isEqualTo(expectedOwner);
    assertThat(agents.registerReport(first, createReport(1, 2, 5), 200)).isEqualTo(!expectedOwner);
  }

  @Test
  void namesAnAgentThatKeepsRejectingCommandsUntilItAcceptsOne() {
    AgentConnections agents = new AgentConnections();
    Connection connection = new OpenConnection();
    for (int second = 0; second <= 4; second++) {
      assertThat(agents.findRejectingId(1000L * second)).isEmpty();
      agents.registerReport(connection, createReport(1, 2, 5, 2L * second), 1000L * second);
    }
    assertThat(agents.findRejectingId(4500)).contains("a");
    assertThat(agents.findRejectingId(8000)).as("after the agent has fallen silent").isEmpty();

    agents.registerReport(connection, createReport(1, 2, 6, 8), 5000);
    assertThat(agents.findRejectingId(5000)).isEmpty();
  }

  @Test
  void namesNoAgentForOccasionalStaleCommands() {
    AgentConnections agents = new AgentConnections();
    Connection connection = new OpenConnection();
    for (int second = 0; second < 30; second++) {
      agents.registerReport(connection, createReport(1, 2, 5, second / 10), 1000L * second);
      assertThat(agents.findRejectingId(1000L * second)).isEmpty();
    }
  }

  private static AgentReport createReport(long incarnation, long epoch, long index) {
    return createReport(incarnation, epoch, index, 0);
  }

  private static AgentReport createReport(
      long incarnation, long epoch, long index, long rejectedCount) {
    return new AgentReport(
        "a",
        null,
        incarnation,
        1,
        4,
        epoch,
        new LogPosition(1, index),
        rejectedCount,
        LaunchFailures.NONE,
        List.of());
  }
}
