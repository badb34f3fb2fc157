package dev.headstart.scorer;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;

/** Validates and parses a provider's options. Errors are {@link IllegalArgumentException}s. */
public final class ScorerOptions {
  private final String scorerName;
  private final Map<String, String> options;

  /** Rejects any key of {@code options} that is not in {@code supportedKeys}. */
  public ScorerOptions(String scorerName, Map<String, String> options, List<String> supportedKeys) {
    for (String key : options.keySet()) {
      if (!supportedKeys.contains(key)) {
        throw new IllegalArgumentException(
            "scorer '%s' has no option '%s'; supported options: %s"
                .formatted(scorerName, key, supportedKeys));
      }
    }
    this.scorerName = scorerName;
    this.options = options;
  }

  /** Returns the decimal option {@code key}, which must be in [minimum, maximum]. */
  public double getDouble(String key, double defaultValue, int minimum, int maximum) {
    String text = options.get(key);
    if (text == null) {
      return defaultValue;
    }
    String message = describeError(key, "a number from " + minimum + " to " + maximum);
    double value;
    try {
      value = new BigDecimal(text.strip()).doubleValue();
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(message, e);
    }
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(message);
    }
    return value;
  }

  /** Returns the integer option {@code key}, which must be in [minimum, maximum]. */
  public int getInt(String key, int defaultValue, int minimum, int maximum) {
    double value = getDouble(key, defaultValue, minimum, maximum);
    if (value != Math.rint(value)) {
      throw new IllegalArgumentException(describeError(key, "an integer"));
    }
    return (int) value;
  }

  private String describeError(String key, String expected) {
    return "option '%s' of scorer '%s' must be %s, but is '%s'"
        .formatted(key, scorerName, expected, options.get(key));
  }
}
