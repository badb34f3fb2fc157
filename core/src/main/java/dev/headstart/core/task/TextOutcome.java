package dev.headstart.core.task;

/**
 * What happened to one text of a task. An array of floats carries the outcomes: a score stands for
 * itself, and each other outcome has a code outside [-1, 1].
 */
public enum TextOutcome {
  SCORED(0),

  /** The scorer declared the text invalid, and scored a control text before and after. Final. */
  REJECTED(2),

  /** A call with only this text failed, and a control text then succeeded. */
  FAILED(3),

  /** The scorer's process ended during a call with this text, and possibly others. */
  CRASHED(4),

  /** A call with this text, and possibly others, failed, and so did the control text after it. */
  INTERRUPTED(5),

  /** The worker learned nothing about this text, which must be sent again. */
  RETRY(6);

  private static final TextOutcome[] VALUES = values();

  private final float code;

  TextOutcome(float code) {
    this.code = code;
  }

  public static TextOutcome fromCode(float code) {
    if (Math.abs(code) <= 1) {
      return SCORED;
    }
    for (TextOutcome outcome : VALUES) {
      if (outcome.code == code) {
        return outcome;
      }
    }
    return RETRY;
  }

  /** Returns whether {@code code} is a score or the code of another outcome. */
  public static boolean isValidCode(float code) {
    return fromCode(code) != RETRY || code == RETRY.code;
  }

  /** Must not be called on {@link #SCORED}. */
  public float getCode() {
    return code;
  }
}
