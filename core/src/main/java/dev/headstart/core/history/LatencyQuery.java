package dev.headstart.core.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects a {@link LatencyPage}.
 *
 * @param match if not null, the only match with rows of its own. The others have one row for each
 *     second and longest prefix, named by the prefix and {@link HistoryNote#OTHER_MATCHES}.
 * @param prefixes those that tenants have owned, so that their totals stay apart
 */
public record LatencyQuery(long fromSecond, @Nullable String match, List<String> prefixes) {
  public static LatencyQuery ofAllMatches(long fromSecond) {
    return new LatencyQuery(fromSecond, null, List.of());
  }

  /** Returns the name of the row that counts {@code otherMatch}. */
  public String getRowName(String otherMatch) {
    if (match == null || match.equals(otherMatch)) {
      return otherMatch;
    }
    String longest = "";
    for (String prefix : prefixes) {
      longest =
          prefix.length() > longest.length() && otherMatch.startsWith(prefix) ? prefix : longest;
    }
    return longest.isEmpty() ? HistoryNote.OTHER_MATCHES : longest + HistoryNote.OTHER_MATCHES;
  }
}
