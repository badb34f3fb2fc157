package dev.headstart.report;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The fleet of each second. Not thread-safe. */
final class FleetHistory {
  private final NavigableMap<Integer, FleetSample> samplesBySecond = new TreeMap<>();

  void setSample(int second, FleetSample sample) {
    samplesBySecond.put(second, sample);
  }

  /** A second without a sample repeats the previous pool sizes. */
  FleetSample getSample(int second) {
    Map.Entry<Integer, FleetSample> entry = samplesBySecond.floorEntry(second);
    return entry == null ? FleetSample.EMPTY : entry.getValue();
  }

  boolean isKnown(int second) {
    return samplesBySecond.floorKey(second) != null;
  }

  int getColdStarts(int second) {
    return samplesBySecond.getOrDefault(second, FleetSample.EMPTY).coldStarts();
  }
}
