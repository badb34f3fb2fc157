package dev.headstart.worker.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.net.Connection;
import dev.headstart.core.net.Dialer;
import dev.headstart.core.net.MessageHandlers;
import dev.headstart.core.net.MessageType;
import dev.headstart.core.task.BrokerList;
import dev.headstart.core.task.TaskProtocol;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an agent or a worker connected to every current broker. Thread-safe.
 *
 * <p>A heartbeat on each connection keeps the network path active, replaces a connection that has
 * become silent, and returns the membership. The links follow the union of the lists of the
 * responsive brokers, so one stale broker cannot remove a link.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each heartbeat's callback handles its failure.
public final class BrokerLinks implements AutoCloseable {
  private static final long HEARTBEAT_INTERVAL_MS = 2000;
  private static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(3);

  private final class Link {
    Runnable disconnect = () -> {};
    volatile @Nullable Connection connection;

    /** The membership according to this broker; empty while the broker is not responding. */
    volatile List<BrokerAddress> reportedBrokers = List.of();

    void attachConnection(Connection opened) {
      connection = opened;
      opened.onClose(() -> reportedBrokers = List.of());
      connectListeners.forEach(listener -> listener.accept(opened));
      sendHeartbeat();
    }

    void sendHeartbeat() {
      Connection current = connection;
      if (current != null && current.isOpen()) {
        current
            .request(TaskProtocol.HEARTBEAT, new byte[0], HEARTBEAT_TIMEOUT)
            .thenAccept(response -> recordMembership(current, response))
            .exceptionally(
                failure -> {
                  current.close();
                  return null;
                });
      }
    }

    void recordMembership(Connection source, byte[] payload) {
      if (source.equals(connection)) {
        reportedBrokers = BrokerList.parse(new String(payload, UTF_8)).brokers();
        applyMembership();
      }
    }
  }

  private final Dialer dialer;
  private final MessageHandlers handlers = new MessageHandlers();
  private final List<Consumer<Connection>> connectListeners = new CopyOnWriteArrayList<>();
  private final Map<BrokerAddress, Link> links = new ConcurrentHashMap<>();

  public BrokerLinks(Dialer dialer) {
    this.dialer = dialer;
  }

  /** Returns the handlers of messages from any broker. */
  public MessageHandlers getHandlers() {
    return handlers;
  }

  /** Calls {@code listener} with each new connection, which {@link #getConnections} includes. */
  public void addConnectListener(Consumer<Connection> listener) {
    connectListeners.add(listener);
  }

  public void start(List<BrokerAddress> seeds) {
    handlers.onMessage(
        TaskProtocol.BROKERS,
        (connection, payload) ->
            links.values().forEach(link -> link.recordMembership(connection, payload)));
    addBrokers(seeds);
    dialer
        .getTimer()
        .scheduleWithFixedDelay(
            () -> links.values().forEach(Link::sendHeartbeat),
            HEARTBEAT_INTERVAL_MS,
            HEARTBEAT_INTERVAL_MS,
            TimeUnit.MILLISECONDS);
  }

  /** Connects to {@code brokers}, until the responsive brokers turn out not to list them. */
  public void addBrokers(List<BrokerAddress> brokers) {
    dialer.getTimer().execute(() -> brokers.forEach(this::openLink));
  }

  public List<BrokerAddress> getBrokers() {
    return List.copyOf(links.keySet());
  }

  public List<Connection> getConnections() {
    return links.values().stream()
        .map(link -> link.connection)
        .filter(Objects::nonNull)
        .filter(Connection::isOpen)
        .toList();
  }

  public void broadcastMessage(MessageType type, byte[] payload) {
    getConnections().forEach(connection -> connection.send(type, payload));
  }

  public boolean hasResponsiveBroker() {
    return links.values().stream().anyMatch(link -> !link.reportedBrokers.isEmpty());
  }

  @Override
  public void close() {
    dialer.close();
  }

  /** Like every change to {@code links}, this runs on the timer's only thread. */
  private void applyMembership() {
    dialer
        .getTimer()
        .execute(
            () -> {
              Set<BrokerAddress> members = new HashSet<>();
              links.values().forEach(link -> members.addAll(link.reportedBrokers));
              members.forEach(this::openLink);
              links.forEach(
                  (broker, link) -> {
                    if (!members.isEmpty() && !members.contains(broker)) {
                      links.remove(broker);
                      link.disconnect.run();
                    }
                  });
            });
  }

  private void openLink(BrokerAddress broker) {
    if (!links.containsKey(broker)) {
      Link link = new Link();
      links.put(broker, link);
      link.disconnect =
          dialer.maintainConnection(
              broker.host(), broker.getInternalPort(), handlers, link::attachConnection);
    }
  }
}
