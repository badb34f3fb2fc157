package dev.headstart.workload.trace;

/**
 * The messages that one trace line stands for, evenly spaced from the line's time to {@code endMs}.
 *
 * @param firstId the trace-wide number of the first message; message {@code i} has {@code firstId +
 *     i}
 */
public record MessageSpan(MessageLine line, long endMs, long count, long firstId) {
  /** Returns the scheduled send time of message {@code index}, from the start of the trace. */
  public long getScheduledTimeUs(long index) {
    return line.timeMs() * 1000 + (long) ((double) index * getDurationUs() / count);
  }

  /** Returns how many messages are scheduled before {@code timeUs}. */
  long countBefore(long timeUs) {
    long elapsedUs = timeUs - line.timeMs() * 1000;
    if (elapsedUs <= 0) {
      return 0;
    }
    return elapsedUs >= getDurationUs()
        ? count
        : (long) Math.ceil((double) elapsedUs * count / getDurationUs());
  }

  private long getDurationUs() {
    return (endMs - line.timeMs()) * 1000;
  }
}
