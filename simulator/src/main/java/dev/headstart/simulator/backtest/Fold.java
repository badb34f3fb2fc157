package dev.headstart.simulator.backtest;

import dev.headstart.simulator.traffic.Workload;
import java.util.List;

/** Nights that a policy may learn from, and other nights on which it is then scored. */
public record Fold(List<Workload> trainingNights, List<Workload> scoredNights) {
  /** Returns one fold for each night, which trains on all the others. */
  public static List<Fold> leaveOneOut(List<Workload> nights) {
    return nights.stream()
        .map(
            scored ->
                new Fold(
                    nights.stream().filter(night -> !night.equals(scored)).toList(),
                    List.of(scored)))
        .toList();
  }
}
