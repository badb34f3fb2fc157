package dev.headstart.scorer;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Turns a model's outputs for one text into a score. Immutable. */
public final class LabelMapping {
  public static final String LABELS = "labels";
  public static final String OUTPUT = "output";

  private static final Map<String, String> NAMED_SCORES =
      Map.of("negative", "-1", "neutral", "0", "positive", "1");
  private static final double PROBABILITY_TOLERANCE = 0.01;

  /** One score per class, or none for a regression model. */
  private final double[] labelScores;

  private final boolean hasLogits;

  /** {@code outputChoices} holds "logits" and "probabilities", with the default first. */
  public LabelMapping(ScorerOptions options, List<String> outputChoices) {
    hasLogits = options.getChoice(OUTPUT, outputChoices).equals("logits");
    labelScores =
        options.findString(LABELS).stream()
            .flatMap(labels -> Arrays.stream(labels.split(",", -1)))
            .mapToDouble(label -> parseLabel(label.strip().toLowerCase(Locale.ROOT), options))
            .toArray();
    if (labelScores.length == 1) {
      throw new IllegalArgumentException(options.describeError(LABELS, "two or more labels"));
    }
  }

  /**
   * Returns the mean of the labels' scores, weighted by their probabilities. Without labels, it
   * returns the single output, clipped to [-1, 1].
   */
  public float computeScore(double[] outputs) {
    if (outputs.length != Math.max(1, labelScores.length)) {
      throw new IllegalArgumentException(
          "the model returns %d values per text, but option 'labels' has %d labels"
              .formatted(outputs.length, labelScores.length));
    }
    if (!Arrays.stream(outputs).allMatch(Double::isFinite)) {
      throw new IllegalArgumentException("the model returns " + Arrays.toString(outputs));
    }
    if (labelScores.length == 0) {
      return (float) Math.max(-1, Math.min(1, outputs[0]));
    }
    double maximum = Arrays.stream(outputs).max().orElseThrow();
    double weightedSum = 0;
    double totalWeight = 0;
    boolean hasNegativeWeight = false;
    for (int index = 0; index < outputs.length; index++) {
      double weight = hasLogits ? Math.exp(outputs[index] - maximum) : outputs[index];
      weightedSum += weight * labelScores[index];
      totalWeight += weight;
      hasNegativeWeight |= weight < 0;
    }
    if (!hasLogits && (hasNegativeWeight || Math.abs(totalWeight - 1) > PROBABILITY_TOLERANCE)) {
      throw new IllegalArgumentException(
          "the model's values %s are not probabilities; set option 'output' to 'logits'"
              .formatted(Arrays.toString(outputs)));
    }
    return (float) (weightedSum / totalWeight);
  }

  private static double parseLabel(String label, ScorerOptions options) {
    String message =
        options.describeError(
            LABELS,
            "a comma-separated list of negative, neutral, positive or numbers from -1 to 1");
    double score;
    try {
      score = Double.parseDouble(NAMED_SCORES.getOrDefault(label, label));
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(message, e);
    }
    if (!(Math.abs(score) <= 1)) {
      throw new IllegalArgumentException(message);
    }
    return score;
  }
}
