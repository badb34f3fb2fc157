package dev.headstart.broker.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.net.Connection;
import dev.headstart.core.net.MessageType;
import dev.headstart.core.task.RelayMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class NodeRelayTest {
  private static final class RecordingConnection implements Connection {
    final List<String> lines = new ArrayList<>();
    private Runnable closeAction = () -> {};

    @Override
    public void send(MessageType type, byte[] payload) {
      lines.add(RelayMessage.decode(payload).line());
    }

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
    public void onClose(Runnable action) {
      closeAction = action;
    }

    @Override
    public void close() {
      closeAction.run();
    }
  }

  @Test
  void duplicateAgentTakesNoStatusFromTheFirst() {
    NodeRelay relay = new NodeRelay();
    RecordingConnection first = new RecordingConnection();
    RecordingConnection duplicate = new RecordingConnection();
    RecordingConnection worker = new RecordingConnection();
    relay.forwardMessage(first, new RelayMessage("a", "", "").encode());
    relay.forwardMessage(duplicate, new RelayMessage("a", "", "").encode());

    relay.forwardMessage(worker, new RelayMessage("a--w0", "a", "during").encode());
    duplicate.close();
    relay.forwardMessage(worker, new RelayMessage("a--w0", "a", "after").encode());

    assertThat(first.lines).containsExactly("during", "after");
    assertThat(duplicate.lines).doesNotContain("after");
  }
}
