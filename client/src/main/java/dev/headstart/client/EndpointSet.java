package dev.headstart.client;

import java.net.URI;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The known brokers, and the choice among them. Thread-safe. */
final class EndpointSet {
  private final List<Endpoint> seeds;
  private volatile List<Endpoint> members;

  /** The members in the zone of {@link ClientConfig#zone}. */
  private volatile List<Endpoint> zoneMembers = List.of();

  EndpointSet(List<URI> seedUrls) {
    seeds = seedUrls.stream().map(Endpoint::new).toList();
    members = seeds;
  }

  /** Replaces the member list. The seeds remain as a fallback, since one may be a proxy. */
  synchronized void setMembers(List<URI> urls, Set<URI> zoneUrls) {
    Map<URI, Endpoint> known = new HashMap<>();
    listEndpoints().forEach(endpoint -> known.put(endpoint.getUrl(), endpoint));
    members = urls.stream().map(url -> known.computeIfAbsent(url, Endpoint::new)).toList();
    zoneMembers = members.stream().filter(member -> zoneUrls.contains(member.getUrl())).toList();
  }

  List<URI> listMemberUrls() {
    return members.stream().map(Endpoint::getUrl).toList();
  }

  /** False if a consumer has no other broker to move to, as behind a proxy. */
  boolean hasMultipleMembers() {
    return members.size() > 1;
  }

  List<Endpoint> listEndpoints() {
    return Stream.concat(members.stream(), seeds.stream()).distinct().toList();
  }

  /**
   * Applies {@code affinity} to the brokers that are not suspected, first to those in the client's
   * zone. If all are suspected, returns the one whose last failure is the oldest.
   */
  Endpoint selectEndpoint(Affinity affinity) {
    return selectEndpoint(affinity, zoneMembers);
  }

  Endpoint selectEndpointInAnyZone(Affinity affinity) {
    return selectEndpoint(affinity, List.of());
  }

  private Endpoint selectEndpoint(Affinity affinity, List<Endpoint> nearMembers) {
    for (URI url : affinity.preferredUrls()) {
      for (Endpoint endpoint : members) {
        if (endpoint.getUrl().equals(url) && !endpoint.isSuspected()) {
          return endpoint;
        }
      }
    }
    for (List<Endpoint> group : List.of(nearMembers, members, seeds)) {
      List<Endpoint> healthy = group.stream().filter(endpoint -> !endpoint.isSuspected()).toList();
      if (!healthy.isEmpty()) {
        return healthy.get(Math.floorMod(affinity.index(), healthy.size()));
      }
    }
    long nowNs = System.nanoTime();
    return Collections.max(
        listEndpoints(), Comparator.comparingLong(endpoint -> endpoint.getFailureAgeNs(nowNs)));
  }

  boolean hasOtherPollSince(Endpoint excluded, long timeNs) {
    return members.stream()
        .anyMatch(endpoint -> !endpoint.equals(excluded) && endpoint.hasPollSince(timeNs));
  }

  /**
   * True if a broker has acknowledged since {@code recentNs}, and began to before {@code startNs}.
   * After an election the new leader acknowledges first, which says nothing against the others.
   */
  boolean hasWritesThroughout(long startNs, long recentNs) {
    return listEndpoints().stream()
        .anyMatch(endpoint -> endpoint.hasWriteSince(recentNs) && endpoint.wasWritingAt(startNs));
  }
}
