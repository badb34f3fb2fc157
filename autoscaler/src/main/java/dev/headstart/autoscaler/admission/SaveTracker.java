package dev.headstart.autoscaler.admission;

/**
 * One gate's messages from their admission to the end of their save. It takes saves to end in the
 * order of their admission, so a single stuck one does not count as a queue. Not thread-safe.
 */
final class SaveTracker {
  private final CountHistory admittedHistory;
  private long admittedCount;
  private long finishedCount;
  private long second;
  private long currentMaxMs;
  private long previousMaxMs;

  SaveTracker(long nowMs) {
    admittedHistory = new CountHistory(0, nowMs);
  }

  void admitMessages(long messageCount) {
    admittedCount += messageCount;
  }

  void finishMessages(long messageCount) {
    finishedCount += messageCount;
  }

  void advanceTime(long nowMs) {
    admittedHistory.addSample((double) admittedCount, nowMs);
    long savedUntilMs = admittedHistory.findTimeMs((double) finishedCount);
    admittedHistory.discardBefore(savedUntilMs);
    if (Math.floorDiv(nowMs, 1000) != second) {
      second = Math.floorDiv(nowMs, 1000);
      previousMaxMs = currentMaxMs;
      currentMaxMs = 0;
    }
    currentMaxMs = Math.max(currentMaxMs, nowMs - savedUntilMs);
  }

  long getAdmittedCount() {
    return admittedCount;
  }

  long getFinishedCount() {
    return finishedCount;
  }

  /** See {@link AdmissionNotice#saveMs}. */
  long getSaveMs() {
    return Math.max(previousMaxMs, currentMaxMs);
  }
}
