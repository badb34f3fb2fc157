package dev.headstart.simulator.calibration;

/**
 * One firing of a signal. Times are seconds since the start of the night.
 *
 * @param signal {@link #SENTIMENT}, {@link #KEYWORD} or the name of a match event
 * @param endS when it stopped firing
 * @param confirmed whether its alert outlasts it
 * @param keywordShare the share of messages with a surging token during its first seconds
 */
record RecordedWarning(
    String match,
    String signal,
    double startS,
    double endS,
    boolean confirmed,
    double keywordShare) {
  static final String SENTIMENT = "sentiment";
  static final String KEYWORD = "keyword";

  static boolean isTextSignal(String signal) {
    return signal.equals(SENTIMENT) || signal.equals(KEYWORD);
  }
}
