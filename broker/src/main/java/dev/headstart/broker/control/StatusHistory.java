package dev.headstart.broker.control;

import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.control.LoadStatus;
import dev.headstart.core.control.MatchStatus;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** The recent status samples of this broker, in memory. Thread-safe. */
final class StatusHistory {
  static final int MAX_SAMPLES = 900;

  /** The figures of {@link ClusterStatus} that change over time. */
  record Sample(
      long timeMs,
      String phase,
      double ceiling,
      ClusterStatus.Workers workers,
      LoadStatus load,
      double coreSeconds,
      List<MatchStatus> matches) {}

  private final Deque<Sample> samples = new ArrayDeque<>();

  /** Records {@code status}. After a backward clock step, samples from the future are dropped. */
  synchronized void addSample(ClusterStatus status) {
    while (!samples.isEmpty() && samples.getLast().timeMs() >= status.timeMs()) {
      samples.removeLast();
    }
    if (samples.size() == MAX_SAMPLES) {
      samples.removeFirst();
    }
    samples.addLast(
        new Sample(
            status.timeMs(),
            status.phase(),
            status.ceiling(),
            status.workers(),
            status.load(),
            status.cost().coreSeconds(),
            status.matches()));
  }

  /** Returns the samples after {@code afterMs}, oldest first. */
  synchronized List<Sample> getSamples(long afterMs) {
    return samples.stream().filter(sample -> sample.timeMs() > afterMs).toList();
  }
}
