package dev.headstart.simulator.calibration;

import java.util.ArrayList;
import java.util.List;

/**
 * Finds one match's bursts as rises from a trough to a peak. A threshold on the rate itself would
 * merge a burst with the previous one's decay, and take the small rise during a warning for the
 * onset. Not thread-safe.
 */
final class RiseFinder {
  static final int RISE_S = 5;

  private static final int MAX_RAMP_S = 180;
  private static final int SMOOTHING_S = 3;
  private static final int MAX_PLATEAU_S = 30;
  private static final double MIN_RISE_OF_CEILING = 0.08;
  private static final double MIN_RISE_OF_TROUGH = 0.5;
  // Fractions of a burst's height.
  private static final double PEAK_HEIGHT = 0.97;
  private static final double ENDED_HEIGHT = 0.7;
  private static final double BEGUN_HEIGHT = 0.15;
  private static final double MIN_HEIGHT_PER_S = 0.005;

  private record Second(int timeS, double rate, double totalRate) {}

  private final String match;
  private final double ceiling;
  private final List<RecordedBurst> bursts;
  // Begins at the trough, or MAX_RAMP_S ago.
  private final List<Second> seconds = new ArrayList<>();
  private int previousPeakS;

  /** Appends each burst to {@code bursts} once it has passed its peak. */
  RiseFinder(String match, double ceiling, List<RecordedBurst> bursts) {
    this.match = match;
    this.ceiling = ceiling;
    this.bursts = bursts;
  }

  void addSecond(int timeS, double rate, double totalRate) {
    seconds.add(new Second(timeS, rate, totalRate));
    findBurst(false);
  }

  /** Appends a burst that was still in progress when the match's traffic ended. */
  void finishMatch() {
    findBurst(true);
  }

  private void findBurst(boolean trafficEnded) {
    int lastIndex = seconds.size() - SMOOTHING_S;
    if (lastIndex < 0) {
      return;
    }
    int peakIndex = 0;
    for (int index = 1; index <= lastIndex; index++) {
      peakIndex = getSmoothedRate(index) > getSmoothedRate(peakIndex) ? index : peakIndex;
    }
    double troughRate = getSmoothedRate(0);
    double height = getSmoothedRate(peakIndex) - troughRate;
    if (height >= Math.max(MIN_RISE_OF_CEILING * ceiling, MIN_RISE_OF_TROUGH * troughRate)) {
      if (trafficEnded
          || getSmoothedRate(lastIndex) < troughRate + ENDED_HEIGHT * height
          || lastIndex - peakIndex > MAX_PLATEAU_S) {
        addBurst(troughRate, height);
        seconds.subList(0, lastIndex).clear();
      }
    } else if (getSmoothedRate(lastIndex) <= troughRate) {
      seconds.subList(0, lastIndex).clear();
    } else if (lastIndex > MAX_RAMP_S) {
      seconds.remove(0);
    }
  }

  private void addBurst(double troughRate, double height) {
    int peakIndex = 0;
    while (getRate(peakIndex) < troughRate + PEAK_HEIGHT * height) {
      peakIndex++;
    }
    int onsetIndex = peakIndex;
    while (onsetIndex > 0
        && (getRate(onsetIndex) > troughRate + BEGUN_HEIGHT * height
            || getRate(onsetIndex) - getRate(onsetIndex - 1) > MIN_HEIGHT_PER_S * height)) {
      onsetIndex--;
    }
    double steepestRise = 0;
    double peakRate = 0;
    for (int index = 0; index < seconds.size(); index++) {
      steepestRise = Math.max(steepestRise, getRate(index) - getRate(Math.max(0, index - RISE_S)));
      peakRate = Math.max(peakRate, seconds.get(index).totalRate());
    }
    int onsetS = seconds.get(onsetIndex).timeS();
    int peakS = seconds.get(peakIndex).timeS();
    bursts.add(new RecordedBurst(match, previousPeakS, onsetS, peakS, peakRate, steepestRise));
    previousPeakS = peakS;
  }

  private double getRate(int index) {
    return seconds.get(index).rate();
  }

  private double getSmoothedRate(int firstIndex) {
    double sum = 0;
    for (int index = firstIndex; index < firstIndex + SMOOTHING_S; index++) {
      sum += getRate(index);
    }
    return sum / SMOOTHING_S;
  }
}
