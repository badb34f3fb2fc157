package dev.headstart.broker.dispatch;

import dev.headstart.core.net.Connection;
import dev.headstart.core.task.RelayMessage;
import dev.headstart.core.task.TaskProtocol;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Forwards {@link RelayMessage}s, and drops one whose recipient is not reading. Every connection of
 * the recipient gets it, so neither a dead connection nor a duplicate agent hides the one in use.
 * Thread-safe.
 */
final class NodeRelay {
  private final Map<String, List<Connection>> connectionsByName = new ConcurrentHashMap<>();
  private final Set<Connection> registered = ConcurrentHashMap.newKeySet();

  void forwardMessage(Connection source, byte[] payload) {
    RelayMessage message = RelayMessage.decode(payload);
    if (registered.add(source)) {
      connectionsByName.merge(
          message.sender(),
          List.of(source),
          (known, added) -> Stream.concat(known.stream(), added.stream()).toList());
      source.onClose(
          () -> {
            registered.remove(source);
            connectionsByName.computeIfPresent(
                message.sender(),
                (name, known) -> {
                  List<Connection> others =
                      known.stream().filter(other -> !other.equals(source)).toList();
                  return others.isEmpty() ? null : others;
                });
          });
    }
    for (Connection destination : connectionsByName.getOrDefault(message.recipient(), List.of())) {
      if (destination.isWritable()) {
        destination.send(TaskProtocol.RELAY, payload);
      }
    }
  }
}
