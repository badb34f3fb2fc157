package dev.headstart.core.config;

import dev.headstart.core.InvalidInputException;
import java.math.BigDecimal;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;

/** Converts the text of one setting to the type of its record component. */
final class ScalarParser {
  private ScalarParser() {}

  static Object parseScalar(String text, Class<?> type) {
    if (type == String.class) {
      return text;
    } else if (type == int.class || type == Integer.class) {
      Units.rejectThousandsDot(text);
      return parseNumber(text, "a whole number", BigDecimal::intValueExact);
    } else if (type == long.class || type == Long.class) {
      return parseNumber(text, "a whole number", BigDecimal::longValueExact);
    } else if (type == double.class || type == Double.class) {
      return parseNumber(
          text,
          "a number or a percentage",
          number -> Units.requireFinite(number.doubleValue(), text));
    } else if (type == boolean.class || type == Boolean.class) {
      return parseChoice(text, List.of(true, false));
    } else if (type.isEnum()) {
      return parseChoice(text, Arrays.asList(type.getEnumConstants()));
    } else if (type == Path.class) {
      return parsePath(text);
    } else if (type == Duration.class) {
      return Units.parseDuration(text);
    } else if (type == Rate.class) {
      return Units.parseRate(text);
    } else if (type == ByteSize.class) {
      return Units.parseByteSize(text);
    }
    throw new IllegalArgumentException("unsupported setting type " + type.getName());
  }

  private static Object parseNumber(
      String text, String expected, Function<BigDecimal, Object> conversion) {
    try {
      return conversion.apply(new BigDecimal(text.replace("_", "").replaceFirst(" *%$", "e-2")));
    } catch (NumberFormatException | ArithmeticException e) {
      throw new InvalidInputException("expected " + expected + ", found '" + text + "'", e);
    }
  }

  private static Object parseChoice(String text, List<?> choices) {
    for (Object choice : choices) {
      if (choice.toString().equalsIgnoreCase(text.replace('-', '_'))) {
        return choice;
      }
    }
    throw new InvalidInputException(
        "expected one of "
            + choices.toString().toLowerCase(Locale.ROOT)
            + ", found '"
            + text
            + "'");
  }

  private static Path parsePath(String text) {
    if (text.startsWith("~") || text.startsWith("$")) {
      throw new InvalidInputException(
          "~ and variables are not expanded; write the full path instead of '" + text + "'");
    }
    try {
      return Path.of(text);
    } catch (InvalidPathException e) {
      throw new InvalidInputException("expected a path: " + e.getReason(), e);
    }
  }
}
