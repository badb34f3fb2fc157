package dev.headstart.core.config;

import dev.headstart.core.InvalidInputException;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses durations, rates and sizes. Units ignore letter case. */
public final class Units {
  private static final Pattern QUANTITY =
      Pattern.compile("((?:[1-9]\\d{0,2}(?:,\\d{3})+|\\d[\\d_]*)(?:\\.\\d+)?) *([a-z/]*)");
  private static final Pattern DURATION_PART_BOUNDARY = Pattern.compile("(?<=[a-zA-Z]) *(?=\\d)");
  private static final Map<String, Double> NANOSECONDS =
      Map.of("us", 1e3, "ms", 1e6, "s", 1e9, "m", 60e9, "min", 60e9, "h", 3600e9, "d", 86400e9);
  private static final Map<String, Double> PER_SECOND =
      Map.of("", 1.0, "/s", 1.0, "k", 1e3, "k/s", 1e3, "m/s", 1e6, "/min", 1 / 60.0);
  private static final Map<String, Double> BYTES =
      Map.of(
          "b", 1.0, "kb", 1e3, "mb", 1e6, "gb", 1e9, "tb", 1e12, "kib", 0x1p10, "mib", 0x1p20,
          "gib", 0x1p30, "tib", 0x1p40);

  private Units() {}

  public static Duration parseDuration(String text) {
    if (text.matches("[\\d ._,]+M *([\\d ._,]+[dDhH].*)?")) {
      throw new InvalidInputException(
          "'" + text + "' could mean minutes or months; write min or d");
    }
    double nanoseconds =
        DURATION_PART_BOUNDARY
            .splitAsStream(text.strip())
            .mapToDouble(
                part ->
                    parseQuantity(part, NANOSECONDS, "a duration such as 250ms, 10s, 5m or 24h"))
            .sum();
    return Duration.ofNanos(Math.round(nanoseconds));
  }

  /** Parses the value of {@code name} as Unix milliseconds, or as ISO 8601 with a zone. */
  public static long parseTimeMs(String name, String text) {
    try {
      return text.matches("[0-9]{11,18}|0")
          ? Long.parseLong(text)
          : OffsetDateTime.parse(text.toUpperCase(Locale.ROOT)).toInstant().toEpochMilli();
    } catch (DateTimeParseException | ArithmeticException e) {
      throw new InvalidInputException(
          name
              + " must be Unix milliseconds or a time with a zone, such as 2027-05-29T20:00Z, found '"
              + text
              + "'",
          e);
    }
  }

  public static Rate parseRate(String text) {
    rejectThousandsDot(text);
    return new Rate(parseQuantity(text, PER_SECOND, "a rate such as 40000/s or 600k/s"));
  }

  public static ByteSize parseByteSize(String text) {
    return new ByteSize(
        Math.round(parseQuantity(text, BYTES, "a size such as 512KiB, 16MiB or 2GB")));
  }

  /** Rejects a count or a rate such as 600.000/s, whose dot may be a thousands separator. */
  static void rejectThousandsDot(String text) {
    if (text.strip().matches("(?i)[1-9]\\d{0,2}\\.\\d\\d0 *(/s|/min)?")) {
      throw new InvalidInputException(
          "'"
              + text
              + "' is ambiguous; remove the dot if it separates thousands, and otherwise the trailing zeros");
    }
  }

  private static double parseQuantity(String text, Map<String, Double> factors, String expected) {
    Matcher matcher = QUANTITY.matcher(text.strip().toLowerCase(Locale.ROOT));
    Double factor = matcher.matches() ? factors.get(matcher.group(2)) : null;
    if (factor == null) {
      throw new InvalidInputException("expected " + expected + ", found '" + text + "'");
    }
    return requireFinite(
        Double.parseDouble(matcher.group(1).replaceAll("[,_]", "")) * factor, text);
  }

  /** Returns {@code value}, unless {@code text} overflowed when it was parsed. */
  static double requireFinite(double value, String text) {
    if (!Double.isFinite(value)) {
      throw new InvalidInputException("'" + text + "' is out of range");
    }
    return value;
  }
}
