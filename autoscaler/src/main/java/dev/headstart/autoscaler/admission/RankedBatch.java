package dev.headstart.autoscaler.admission;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * A batch with its priority. A rank runs from 0, for traffic that is within its usual rate, to 1,
 * for the heaviest other traffic, which is refused first.
 *
 * @param rank the rank among all of the cluster's traffic
 */
record RankedBatch(long messageCount, double rank, List<Part> parts) {
  /** One tenant's messages. {@code matchRank} is their rank among that tenant's traffic. */
  record Part(
      String tenant,
      Map<String, ? extends Number> countsByMatch,
      long messageCount,
      double matchRank) {}

  /** Returns the tenant with the most messages. */
  String findMainTenant() {
    return Collections.max(parts, Comparator.comparingLong(Part::messageCount)).tenant();
  }
}
