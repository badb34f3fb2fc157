package dev.headstart.scorer.training;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A text with its expected score in [-1, 1]. */
record LabelledText(String text, double score) {
  private static final double MAX_RATING = 4;
  private static final Pattern ROW =
      Pattern.compile("[^\\t]*\\t([-+]?\\d*\\.?\\d+(?:[eE][-+]?\\d+)?)\\t(.*)", Pattern.DOTALL);

  /** Parses tab-separated rows of id, rating and text. Skips blank lines and # comments. */
  static List<LabelledText> parseRows(String content) {
    List<LabelledText> rows = new ArrayList<>();
    int lineNumber = 0;
    for (String line : content.replace("\uFEFF", "").lines().toList()) {
      lineNumber++;
      if (line.isBlank() || line.startsWith("#")) {
        continue;
      }
      Matcher row = ROW.matcher(line);
      if (!row.matches() || Math.abs(Double.parseDouble(row.group(1))) > MAX_RATING) {
        throw new IllegalArgumentException(
            "line "
                + lineNumber
                + ": expected id, rating from -4 to 4 and text, separated by tabs");
      }
      rows.add(new LabelledText(row.group(2), Double.parseDouble(row.group(1)) / MAX_RATING));
    }
    return rows;
  }
}
