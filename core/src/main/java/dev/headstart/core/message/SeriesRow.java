package dev.headstart.core.message;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * The scores of the messages of one match that were received in one interval.
 *
 * @param player set only in a series by player, and null there for the messages without one
 * @param tag the value of the tag, set only in a series by tag
 * @param count the messages that have a score, except the unreadable ones
 * @param meanScore NaN, and absent from JSON, if {@code count} is 0
 * @param positiveCount the scores above 0.1
 * @param negativeCount the scores below -0.1
 * @param errorCount the messages that were output with an error, whether or not a correction
 *     followed
 * @param unreadableCount the messages in a language that the scorer cannot read
 */
public record SeriesRow(
    long startMs,
    @Nullable String player,
    @Nullable String tag,
    long count,
    @JsonInclude(value = JsonInclude.Include.CUSTOM, valueFilter = NanFilter.class)
        double meanScore,
    long positiveCount,
    long negativeCount,
    long errorCount,
    long unreadableCount) {
  /** The last line of a complete response with {@code end_marker=true}. */
  public static final String END_MARKER = "{\"end\":true}";

  /** Jackson omits a value that its filter equals. */
  static final class NanFilter {
    @Override
    public boolean equals(@Nullable Object value) {
      return value instanceof Double number && number.isNaN();
    }

    @Override
    public int hashCode() {
      return Double.hashCode(Double.NaN);
    }
  }

  public SeriesRow {
    meanScore = count == 0 ? Double.NaN : meanScore;
  }

  /** Creates a row of a series that is not by tag. */
  public SeriesRow(
      long startMs,
      @Nullable String player,
      long count,
      double meanScore,
      long positiveCount,
      long negativeCount,
      long errorCount,
      long unreadableCount) {
    this(
        startMs,
        player,
        null,
        count,
        meanScore,
        positiveCount,
        negativeCount,
        errorCount,
        unreadableCount);
  }

  /** Creates a row without errors or unreadable texts. */
  public SeriesRow(
      long startMs,
      @Nullable String player,
      long count,
      double meanScore,
      long positiveCount,
      long negativeCount) {
    this(startMs, player, count, meanScore, positiveCount, negativeCount, 0, 0);
  }
}
