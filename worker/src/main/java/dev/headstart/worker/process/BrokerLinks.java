package dev.headstart.worker.process;

import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.net.Connection;
import dev.headstart.core.net.Dialer;
import dev.headstart.core.net.Handshake;
import dev.headstart.core.net.MessageHandlers;
import dev.headstart.core.net.MessageType;
import dev.headstart.core.net.PeerIdentity;
import dev.headstart.core.net.Reconnector;
import dev.headstart.core.task.BrokerList;
import dev.headstart.core.task.TaskProtocol;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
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
 *
 * <p>A connection carries only heartbeats unless its handshake names the followed cluster, because
 * another cluster may use another scorer, and has its own epochs.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each heartbeat's callback handles its failure.
public final class BrokerLinks implements AutoCloseable {
  private static final long HEARTBEAT_INTERVAL_MS = 2000;
  private static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(3);

  private static final long HANDSHAKE_RETRY_MS = 250;

  private record Report(Connection source, String clusterId, List<BrokerAddress> brokers) {}

  private final class Link {

    Runnable disconnect = () -> {};

    volatile @Nullable Report report;

    /** The latest connection that the listeners have received. */
    volatile @Nullable Connection accepted;

    volatile boolean isForeign;

    CompletableFuture<?> openSession(Connection opened) {
      CompletableFuture<String> brokerClusterId = new CompletableFuture<>();
      requestClusterId(opened, brokerClusterId);
      return brokerClusterId.thenCompose(
          id ->
              requestBrokers(opened)
                  .thenAccept(brokers -> publishReport(new Report(opened, id, brokers))));
    }

    /** Repeats the handshake until the broker has joined a cluster. */
    void requestClusterId(Connection opened, CompletableFuture<String> result) {
      Handshake.createOffer(PeerIdentity.NON_BROKER)
          .sendOffer(opened)
          .whenComplete(
              (response, failure) -> {
                if (failure != null) {
                  result.completeExceptionally(failure);
                } else if (response.identity().clusterId().isEmpty()) {
                  dialer
                      .getTimer()
                      .schedule(
                          () -> requestClusterId(opened, result),
                          HANDSHAKE_RETRY_MS,
                          TimeUnit.MILLISECONDS);
                } else {
                  result.complete(response.identity().clusterId());
                }
              });
    }

    void sendHeartbeat() {
      findReport()
          .map(Report::source)
          .ifPresent(
              source ->
                  requestBrokers(source)
                      .thenAccept(brokers -> recordBrokers(source, brokers))
                      .exceptionally(
                          failure -> {
                            source.close();
                            return null;
                          }));
    }

    synchronized void recordBrokers(Connection source, List<BrokerAddress> brokers) {
      findReport()
          .filter(latest -> latest.source().equals(source))
          .ifPresent(latest -> publishReport(new Report(source, latest.clusterId(), brokers)));
    }

    synchronized void publishReport(Report latest) {
      report = latest;
      dialer.getTimer().execute(BrokerLinks.this::applyMembership);
    }

    /** Returns empty while the broker is not responding, or has not joined a cluster. */
    Optional<Report> findReport() {
      return Optional.ofNullable(report).filter(latest -> latest.source().isOpen());
    }

    /** Accepts or rejects the source of {@code latest}, and returns the brokers to connect to. */
    List<BrokerAddress> applyReport(BrokerAddress broker, Report latest) {
      boolean wasForeign = isForeign;
      isForeign = !latest.clusterId().equals(clusterId);
      if (isForeign) {
        if (!wasForeign) {
          System.err.printf(
              "Ignoring the broker at %s:%d: its cluster is %s, expected %s%n",
              broker.host(), broker.port(), latest.clusterId(), clusterId);
        }
        Optional.ofNullable(accepted).ifPresent(Connection::close);
        return List.of();
      }
      if (!latest.source().equals(accepted)) {
        accepted = latest.source();
        connectListeners.forEach(listener -> listener.accept(latest.source()));
      }
      return latest.brokers();
    }
  }

  private final Dialer dialer;
  private final MessageHandlers handlers = new MessageHandlers();
  private final List<Consumer<Connection>> connectListeners = new CopyOnWriteArrayList<>();
  private final Map<BrokerAddress, Link> links = new ConcurrentHashMap<>();

  private volatile String clusterId = "";

  // Confined to the timer's thread.
  private boolean firstIntervalElapsed;

  /** The timer of {@code dialer} must have one thread. */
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
            links
                .values()
                .forEach(
                    link -> link.recordBrokers(connection, BrokerList.decode(payload).brokers())));
    addBrokers(seeds);
    dialer
        .getTimer()
        .scheduleWithFixedDelay(
            () -> {
              firstIntervalElapsed = true;
              links.values().forEach(Link::sendHeartbeat);
            },
            HEARTBEAT_INTERVAL_MS,
            HEARTBEAT_INTERVAL_MS,
            TimeUnit.MILLISECONDS);
  }

  /** Connects to {@code brokers}, until the responsive brokers turn out not to list them. */
  public void addBrokers(List<BrokerAddress> brokers) {
    dialer.getTimer().execute(() -> brokers.forEach(this::openLink));
  }

  /** Returns the followed cluster. In a connect listener, that is the connection's cluster. */
  public String getClusterId() {
    return clusterId;
  }

  public List<BrokerAddress> getBrokers() {
    return links.entrySet().stream()
        .filter(link -> !link.getValue().isForeign)
        .map(Map.Entry::getKey)
        .toList();
  }

  public List<Connection> getConnections() {
    return links.values().stream()
        .map(link -> link.accepted)
        .filter(Objects::nonNull)
        .filter(Connection::isOpen)
        .toList();
  }

  public void broadcastMessage(MessageType type, byte[] payload) {
    getConnections().forEach(connection -> connection.send(type, payload));
  }

  public boolean hasResponsiveBroker() {
    return !getConnections().isEmpty();
  }

  public boolean hasResponsiveMajority() {
    return 2 * getConnections().size() > getBrokers().size();
  }

  @Override
  public void close() {
    dialer.close();
  }

  private static CompletableFuture<List<BrokerAddress>> requestBrokers(Connection connection) {
    return connection
        .request(TaskProtocol.HEARTBEAT, new byte[0], HEARTBEAT_TIMEOUT)
        .thenApply(response -> BrokerList.decode(response).brokers());
  }

  /** Like every change to {@code links}, this runs on the timer's only thread. */
  private void applyMembership() {
    chooseCluster();
    if (clusterId.isEmpty()) {
      return;
    }
    Set<BrokerAddress> members = new HashSet<>();
    links.forEach(
        (broker, link) ->
            link.findReport()
                .ifPresent(report -> members.addAll(link.applyReport(broker, report))));
    members.forEach(this::openLink);
    links.forEach(
        (broker, link) -> {
          if (!members.isEmpty() && !members.contains(broker)) {
            links.remove(broker);
            link.disconnect.run();
          }
        });
  }

  /**
   * Follows the cluster at a majority of the addresses. If none has one after the first heartbeat
   * interval, the first choice is the cluster at the most addresses.
   */
  private void chooseCluster() {
    Map<String, Integer> countByClusterId = new HashMap<>();
    for (Link link : links.values()) {
      link.findReport()
          .ifPresent(report -> countByClusterId.merge(report.clusterId(), 1, Integer::sum));
    }
    int requiredCount = clusterId.isEmpty() && firstIntervalElapsed ? 1 : links.size() / 2 + 1;
    countByClusterId.entrySet().stream()
        .max(Map.Entry.comparingByValue())
        .filter(cluster -> cluster.getValue() >= requiredCount)
        .ifPresent(cluster -> followCluster(cluster.getKey()));
  }

  private void followCluster(String chosenId) {
    if (!clusterId.isEmpty() && !clusterId.equals(chosenId)) {
      System.err.printf(
          "Serving cluster %s instead of %s: it has a majority of the brokers' addresses%n",
          chosenId, clusterId);
    }
    clusterId = chosenId;
  }

  private void openLink(BrokerAddress broker) {
    if (!links.containsKey(broker)) {
      Link link = new Link();
      links.put(broker, link);
      link.disconnect =
          Reconnector.start(
                  dialer, broker.host(), broker.getInternalPort(), handlers, link::openSession)
              ::close;
    }
  }
}
