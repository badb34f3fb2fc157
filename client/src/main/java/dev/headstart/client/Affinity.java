package dev.headstart.client;

import java.net.URI;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Which broker a producer or consumer uses while it has a choice.
 *
 * @param index consecutive values spread evenly over the brokers
 * @param preferredUrls brokers to use first, in order
 */
record Affinity(int index, List<URI> preferredUrls) {
  static Affinity createRandom() {
    return new Affinity(ThreadLocalRandom.current().nextInt(), List.of());
  }
}
