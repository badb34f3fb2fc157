package dev.headstart.report;

import dev.headstart.core.InvalidInputException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the heap and the work of one {@link RangeReport}. Each method is called before the
 * allocation that it estimates, and throws {@link InvalidInputException} beyond the limit. Not
 * thread-safe.
 */
final class ReportBudget {
  static final int MAP_ENTRY_BYTES = 144;

  /** An estimate for a sample, an event or a decision. */
  static final int ITEM_BYTES = 1024;

  private static final int MATCH_BYTES = 1024;

  /** The counters of a match, and its contract windows with their causes, for one period. */
  private static final int PERIOD_BYTES = 8 << 10;

  private static final int PERIOD_S = 256;

  private final long limitBytes;
  private final long rangeS;
  private final Map<String, BitSet> periodsByMatch = new HashMap<>();
  private long chargedBytes;

  ReportBudget(long limitBytes, long rangeS) {
    this.limitBytes = limitBytes;
    this.rangeS = rangeS;
  }

  static InvalidInputException createSizeError(String part, long limitBytes) {
    return new InvalidInputException(
        "this range has too many matches or messages: the report's %s would exceed %s MiB; request a shorter range, or run `headstart report`"
            .formatted(part, limitBytes >> 20));
  }

  /** Charges for the counters of {@code match} in {@code second}, unless it already has. */
  void chargeMatch(String match, int second) {
    BitSet periods = periodsByMatch.get(match);
    if (periods == null) {
      // The evaluation visits every second of every match.
      chargeBytes(MATCH_BYTES + 4L * match.length() + Long.BYTES * rangeS);
      periods = new BitSet();
      periodsByMatch.put(match, periods);
    }
    if (second >= 0 && second < rangeS && !periods.get(second / PERIOD_S)) {
      chargeBytes(PERIOD_BYTES);
      periods.set(second / PERIOD_S);
    }
  }

  void chargeBytes(long byteCount) {
    chargedBytes += byteCount;
    if (chargedBytes > limitBytes) {
      throw createSizeError("data", limitBytes);
    }
  }
}
