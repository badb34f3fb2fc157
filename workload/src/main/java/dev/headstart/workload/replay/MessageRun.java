package dev.headstart.workload.replay;

import dev.headstart.workload.audit.NumberRange;
import dev.headstart.workload.trace.MessageSpan;

/** The messages of one trace line from {@code fromIndex} up to, not including, {@code toIndex}. */
record MessageRun(MessageSpan span, long fromIndex, long toIndex) {
  long getCount() {
    return toIndex - fromIndex;
  }

  NumberRange getNumbers() {
    return new NumberRange(span.firstId() + fromIndex, span.firstId() + toIndex);
  }

  int getSecond(long index) {
    return (int) (span.getScheduledTimeUs(index) / 1_000_000);
  }

  /** Returns the first index that is scheduled in a later second than {@code index}, or the end. */
  long findEndOfSecond(long index) {
    long low = index + 1;
    long high = toIndex;
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (getSecond(middle) > getSecond(index)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
