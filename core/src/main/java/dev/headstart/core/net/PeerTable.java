package dev.headstart.core.net;

import dev.headstart.core.config.BrokerAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/** Keeps one open peer of type {@code P} for each broker of a changing membership. Thread-safe. */
public final class PeerTable<P> implements AutoCloseable {
  private record Entry<P>(BrokerAddress address, P peer) {}

  private final Function<BrokerAddress, P> opener;
  private final Consumer<P> closer;
  private final Map<Integer, Entry<P>> entryByBrokerId = new ConcurrentHashMap<>();
  private boolean closed;

  public PeerTable(Function<BrokerAddress, P> opener, Consumer<P> closer) {
    this.opener = opener;
    this.closer = closer;
  }

  /** Closes the peers whose address is not in {@code brokers}, and opens the missing ones. */
  public synchronized void updateBrokers(List<BrokerAddress> brokers) {
    if (closed) {
      return;
    }
    for (Entry<P> entry : List.copyOf(entryByBrokerId.values())) {
      if (!brokers.contains(entry.address())) {
        entryByBrokerId.remove(entry.address().id());
        closer.accept(entry.peer());
      }
    }
    for (BrokerAddress broker : brokers) {
      entryByBrokerId.computeIfAbsent(broker.id(), id -> new Entry<>(broker, opener.apply(broker)));
    }
  }

  public Optional<P> findPeer(int brokerId) {
    return Optional.ofNullable(entryByBrokerId.get(brokerId)).map(Entry::peer);
  }

  /** Calls {@code action} with each broker id and its peer. */
  public void forEachPeer(BiConsumer<Integer, P> action) {
    entryByBrokerId.forEach((brokerId, entry) -> action.accept(brokerId, entry.peer()));
  }

  @Override
  public synchronized void close() {
    updateBrokers(List.of());
    closed = true;
  }
}
