package dev.headstart.broker.membership;

import dev.headstart.core.config.BrokerAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Accepts one address for each broker id. A replaced machine can return while its replacement runs.
 * An id moves to another address only once its accepted address has stopped polling, so that the
 * two do not keep superseding each other's incarnation. Thread-safe.
 */
final class AddressAnnouncements {
  /** About 3 s. A count, unlike a timeout, does not expire while this broker is paused. */
  private static final int TAKEOVER_POLL_COUNT = 15;

  private final Map<Integer, BrokerAddress> acceptedById = new HashMap<>();
  private final Map<Integer, Integer> refusedCountById = new HashMap<>();

  /** Records a poll, and returns whether {@code sender} is the accepted address of its id. */
  synchronized boolean recordPoll(BrokerAddress sender) {
    if (!sender.equals(acceptedById.getOrDefault(sender.id(), sender))
        && refusedCountById.merge(sender.id(), 1, Integer::sum) < TAKEOVER_POLL_COUNT) {
      return false;
    }
    acceptedById.put(sender.id(), sender);
    refusedCountById.remove(sender.id());
    return true;
  }

  synchronized List<BrokerAddress> getAcceptedAddresses() {
    return List.copyOf(acceptedById.values());
  }
}
