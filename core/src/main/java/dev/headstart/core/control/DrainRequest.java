package dev.headstart.core.control;

import org.jspecify.annotations.Nullable;

/**
 * Whether an agent's workers are being replaced elsewhere. The agent keeps it in memory and reports
 * it, so it outlasts any broker, and ends with the agent's process.
 *
 * @param refusal why the controller has ended the latest drain, if it has
 */
public record DrainRequest(Mode mode, @Nullable String refusal) {
  public static final DrainRequest NONE = new DrainRequest(Mode.NONE, null);

  /** What happens to the workers for which the other agents have no slots. */
  public enum Mode {
    /** The agent is not draining. */
    NONE,
    /** The controller ends the drain, and all workers stay. */
    STRICT,
    /** They are terminated outside a burst, after the others have been replaced. */
    FORCED
  }

  public boolean isDraining() {
    return mode != Mode.NONE;
  }
}
