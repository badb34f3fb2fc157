package dev.headstart.broker.dispatch;

import dev.headstart.core.net.Connection;
import dev.headstart.core.task.RelayMessage;
import dev.headstart.core.task.TaskProtocol;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Forwards {@link RelayMessage}s, and drops one whose recipient is not reading. Thread-safe. */
final class NodeRelay {
  private final Map<String, Connection> connectionsByName = new ConcurrentHashMap<>();
  private final Set<Connection> registered = ConcurrentHashMap.newKeySet();

  void forwardMessage(Connection source, byte[] payload) {
    RelayMessage message = RelayMessage.decode(payload);
    if (registered.add(source)) {
      connectionsByName.put(message.sender(), source);
      source.onClose(
          () -> {
            registered.remove(source);
            connectionsByName.remove(message.sender(), source);
          });
    }
    Connection destination = connectionsByName.get(message.recipient());
    if (destination != null && destination.isWritable()) {
      destination.send(TaskProtocol.RELAY, payload);
    }
  }
}
