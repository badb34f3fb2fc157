package dev.headstart.autoscaler.admission;

import java.util.ArrayList;
import java.util.List;

/** Samples of a count that never falls, with linear interpolation between them. Not thread-safe. */
final class CountHistory {
  private static final int MAX_SAMPLE_COUNT = 1024;

  private record Sample(long timeMs, double count) {}

  private final List<Sample> samples = new ArrayList<>();

  CountHistory(double count, long timeMs) {
    samples.add(new Sample(timeMs, count));
  }

  /** Ignores a sample that is not later than the last one. */
  void addSample(double count, long timeMs) {
    if (timeMs > samples.get(samples.size() - 1).timeMs()) {
      if (samples.size() == MAX_SAMPLE_COUNT) {
        samples.remove(1);
      }
      samples.add(new Sample(timeMs, count));
    }
  }

  double getLastCount() {
    return samples.get(samples.size() - 1).count();
  }

  double getCountAt(long timeMs) {
    Sample previous = samples.get(0);
    for (Sample next : samples) {
      if (next.timeMs() > timeMs) {
        return previous.timeMs() >= timeMs
            ? previous.count()
            : previous.count()
                + (next.count() - previous.count())
                    * (timeMs - previous.timeMs())
                    / (next.timeMs() - previous.timeMs());
      }
      previous = next;
    }
    return previous.count();
  }

  /** Returns the last time at which the count was at most {@code count}. */
  long findTimeMs(double count) {
    Sample previous = samples.get(0);
    for (Sample next : samples) {
      if (next.count() > count) {
        return previous.count() > count
            ? previous.timeMs()
            : previous.timeMs()
                + Math.round(
                    (next.timeMs() - previous.timeMs())
                        * (count - previous.count())
                        / (next.count() - previous.count()));
      }
      previous = next;
    }
    return previous.timeMs();
  }

  /** Discards the samples that no query from {@code timeMs} on needs. */
  void discardBefore(long timeMs) {
    int count = 0;
    while (count + 1 < samples.size() && samples.get(count + 1).timeMs() <= timeMs) {
      count++;
    }
    samples.subList(0, count).clear();
  }
}
