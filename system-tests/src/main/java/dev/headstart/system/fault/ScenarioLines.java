package dev.headstart.system.fault;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/** The timed lines of a generated scenario. */
final class ScenarioLines {
  private final SplittableRandom random;
  private final long firstFaultMs;
  private final long lastFaultMs;
  private final List<Line> lines = new ArrayList<>();

  private record Line(long timeMs, String text) {}

  /** The actions that begin and end a fault, each separated by commas. */
  record Fault(String begin, String end) {}

  ScenarioLines(SplittableRandom random, long firstFaultMs, long lastFaultMs) {
    this.random = random;
    this.firstFaultMs = firstFaultMs;
    this.lastFaultMs = lastFaultMs;
  }

  /** Adds one random fault after another, with {@code meanGapMs} between them. */
  void addFaults(String node, long meanGapMs, List<Fault> faults) {
    long timeMs = firstFaultMs + random.nextLong(2 * meanGapMs);
    while (timeMs < lastFaultMs) {
      Fault fault = faults.get(random.nextInt(faults.size()));
      addActions(timeMs, node, fault.begin());
      timeMs += random.nextLong(200, random.nextBoolean() ? 3000 : 15_000);
      addActions(timeMs, node, fault.end());
      timeMs += random.nextLong(2 * meanGapMs);
    }
  }

  void addActions(long timeMs, String node, String actions) {
    for (String action : actions.split(",", -1)) {
      lines.add(new Line(timeMs, node + " " + action));
    }
  }

  String formatLines(String header, String footer) {
    return lines.stream()
        .sorted(Comparator.comparingLong(Line::timeMs))
        .map(line -> line.timeMs() / 1000.0 + " " + line.text() + "\n")
        .collect(Collectors.joining("", header, footer));
  }
}
