package dev.headstart.client;

import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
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

  /**
   * Returns an affinity that prefers {@code url} last. The alternatives are the other preferred
   * brokers or, if there are none, the other {@code memberUrls}.
   */
  Affinity demoteUrl(URI url, List<URI> memberUrls) {
    List<URI> urls = new ArrayList<>(preferredUrls);
    urls.retainAll(memberUrls);
    urls.remove(url);
    if (urls.isEmpty()) {
      urls.addAll(memberUrls);
      urls.remove(url);
      Collections.rotate(urls, index);
    }
    urls.add(url);
    return new Affinity(index, List.copyOf(urls));
  }
}
