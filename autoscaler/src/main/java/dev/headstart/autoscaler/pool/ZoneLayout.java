package dev.headstart.autoscaler.pool;

import java.util.List;

/**
 * The smallest fleet that keeps a given number of workers after the loss of any one zone, or as
 * many as the slots allow. Counts are in workers of the mean rate, and may be fractions.
 *
 * @param level the workers of each zone that has that many slots
 * @param totalCount the workers of all zones
 */
public record ZoneLayout(double level, double totalCount) {
  /**
   * Raises the level of the zones, which have {@code slotCounts}, until {@code survivorCount}
   * workers remain without the largest, or there are {@code maxCount}.
   */
  public static ZoneLayout compute(
      List<Integer> slotCounts, double survivorCount, double maxCount) {
    List<Integer> ascending = slotCounts.stream().sorted().toList();
    double level = 0;
    double fullCount = 0;
    // Beyond the slots of the second largest zone, a higher level adds no survivor.
    for (int index = 0; index < ascending.size() - 1; index++) {
      int openCount = ascending.size() - index;
      level =
          Math.min(
              (survivorCount - fullCount) / (openCount - 1), (maxCount - fullCount) / openCount);
      if (level <= ascending.get(index)) {
        break;
      }
      level = ascending.get(index);
      fullCount += level;
    }
    double totalCount = 0;
    for (int slotCount : ascending) {
      totalCount += Math.min(level, slotCount);
    }
    return new ZoneLayout(level, totalCount);
  }

  /** Returns the workers that remain after the loss of the largest zone. */
  public double getSurvivorCount() {
    return totalCount - level;
  }
}
