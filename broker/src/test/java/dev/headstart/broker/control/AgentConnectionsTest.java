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

  private static AgentReport createReport(long incarnation, long epoch, long index) {
    return new AgentReport(
        "a",
        null,
        incarnation,
        1,
        4,
        epoch,
        new LogPosition(1, index),
        0,
        LaunchFailures.NONE,
        List.of());
  }
}
