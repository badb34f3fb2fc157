package dev.headstart.autoscaler.signal;

/**
 * How a match's texts relate to their baseline. {@link TopicTracker} makes these transitions:
 *
 * <pre>
 * any state              a burst rises                     BURST_RISING
 * ORDINARY               a baseline test fires             EMERGING
 * EMERGING               the topic is 12 s old             ESTABLISHED
 * EMERGING, ESTABLISHED  no baseline test fires            ORDINARY
 * EMERGING, ESTABLISHED  the topic outlasts max_lead       EARLY_TAIL or LATE_TAIL, by its age
 * BURST_RISING           the rise ends, at age 0           EARLY_TAIL
 * EARLY_TAIL             the topic is 24 s old             LATE_TAIL
 * any explained state    no rise or difference for 12 s    EMERGING or ESTABLISHED, by its age
 * </pre>
 */
enum TopicState {
  /** No test against the baseline fires. */
  ORDINARY,
  /** A topic may be a warning, and is not in the context yet. */
  EMERGING,
  /** A topic may be a warning, and is in the context, against which a second one can be found. */
  ESTABLISHED,
  /** The texts are reactions to a rising burst. */
  BURST_RISING,
  /** A topic is no warning, and the model is still learning its tokens. */
  EARLY_TAIL,
  /** A topic is no warning, and is in the context. It enters the baseline once it has faded. */
  LATE_TAIL;

  /** Returns whether a burst, or an age above {@code max_lead}, explains the topic. */
  boolean isExplained() {
    return this == BURST_RISING || this == EARLY_TAIL || this == LATE_TAIL;
  }

  /** Returns whether the context represents the topic, so that every test can run against it. */
  boolean isSettled() {
    return this == ESTABLISHED || this == LATE_TAIL;
  }
}
