package dev.headstart.core.message;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The answer of {@code GET /v1/matches/{match}/latest}: the sums of the messages that were received
 * from {@code startMs} up to {@code endMs}, the end of the last final second. Its counts are those
 * of a {@link SeriesRow}.
 *
 * @param meanScore null if {@code count} is 0
 * @param omitsPlayers whether {@code players} has only the busiest
 * @param tags by the name of a tag, and then by its value
 */
public record LatestSums(
    String match,
    long startMs,
    long endMs,
    long count,
    @Nullable Double meanScore,
    long positiveCount,
    long negativeCount,
    long errorCount,
    long unreadableCount,
    Map<String, Part> players,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean omitsPlayers,
    Map<String, Map<String, Part>> tags) {

  /** The sums of one player, or of one value of a tag. */
  public record Part(
      long count,
      @Nullable Double meanScore,
      long positiveCount,
      long negativeCount,
      long errorCount,
      long unreadableCount) {}
}
