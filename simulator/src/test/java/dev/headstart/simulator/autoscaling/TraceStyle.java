package dev.headstart.simulator.autoscaling;

import java.util.List;
import java.util.Random;

/**
 * The properties in which trace generators differ, drawn at random. The autoscaler must not depend
 * on the choices that the product's own generator makes.
 *
 * @param lineWeight messages per line, with Poisson line times; 0 for evenly spaced lines
 * @param linesPerSecond lines per match and second if {@code lineWeight} is 0
 * @param phraseCount fixed texts per topic; 0 for random word sequences
 * @param topicWordCount distinct words of a warning
 * @param backgroundShare share of ordinary messages that use the words of a warning
 * @param warningShare mean share of a match's messages that a text warning replaces
 * @param warningRateIncrease relative rise of a match's rate during a text warning
 * @param rateNoise relative standard deviation of each second's rate
 */
record TraceStyle(
    int lineWeight,
    int linesPerSecond,
    int phraseCount,
    int topicWordCount,
    double backgroundShare,
    WarningShape warningShape,
    double warningShare,
    double warningRateIncrease,
    double rateNoise) {

  /** How the share of warning texts develops between the warning and the onset. */
  enum WarningShape {
    PULSE,
    SUSTAINED,
    RISING,
    FADING;

    double computeHeight(double ageS, double onsetAgeS) {
      return switch (this) {
        case PULSE -> ageS < 8 ? 1 : 0;
        case SUSTAINED -> ageS < onsetAgeS ? 1 : 0;
        case RISING -> ageS < onsetAgeS ? 0.4 + ageS / onsetAgeS : 0;
        case FADING -> 1.3 * StrictMath.pow(0.5, ageS / 8);
      };
    }
  }

  static TraceStyle drawStyle(Random random) {
    return new TraceStyle(
        drawElement(random, List.of(0, 0, 200, 200, 500)),
        drawElement(random, List.of(25, 50, 100)),
        drawElement(random, List.of(0, 0, 6, 30)),
        drawElement(random, List.of(5, 15, 40)),
        drawElement(random, List.of(0.0, 0.0, 0.02)),
        drawElement(random, List.of(WarningShape.values())),
        drawElement(random, List.of(0.2, 0.3, 0.5)),
        drawElement(random, List.of(0.0, 0.0, 0.2, 0.6)),
        drawElement(random, List.of(0.0, 0.03, 0.08)));
  }

  static <T> T drawElement(Random random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
