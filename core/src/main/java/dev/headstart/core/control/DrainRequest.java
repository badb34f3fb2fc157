package dev.headstart.core.control;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Whether an agent's workers are being replaced elsewhere. The agent keeps it in memory and reports
 * it, so it outlasts any broker, and ends with the agent's process.
 *
 * @param refusal why the controller has ended the latest drain, if it has
 */
public record DrainRequest(Mode mode, @Nullable String refusal) {
  public static final DrainRequest NONE = new DrainRequest(Mode.NONE, null);

  /**
   * The controller repeats its command at this interval during a forced drain, so that a stopping
   * agent can detect that there is no controller to wait for.
   */
  public static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(3);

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
