package dev.headstart.scorer;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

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

  /** Returns the option {@code key} without surrounding white space, unless it is blank. */
  public Optional<String> findString(String key) {
    return Optional.ofNullable(options.get(key)).map(String::strip).filter(text -> !text.isEmpty());
  }

  /** Returns the option {@code key}, which is required and described by {@code expected}. */
  public String getString(String key, String expected) {
    return findString(key)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "scorer '%s' needs the option '%s': %s".formatted(scorerName, key, expected)));
  }

  /** Returns the option {@code key} in lower case: one of {@code choices}, by default the first. */
  public String getChoice(String key, List<String> choices) {
    String choice = findString(key).orElse(choices.get(0)).toLowerCase(Locale.ROOT);
    if (!choices.contains(choice)) {
      throw new IllegalArgumentException(describeError(key, "one of " + choices));
    }
    return choice;
  }

  /** Returns the message for an option {@code key} whose value is not {@code expected}. */
  public String describeError(String key, String expected) {
    return "option '%s' of scorer '%s' must be %s, but is '%s'"
        .formatted(key, scorerName, expected, options.get(key));
  }
}
