package dev.headstart.core.control;

import org.jspecify.annotations.Nullable;

/**
 * An agent's launches and resumes that have failed recently, since its last successful one, or
 * whose call is being retried, and its suspensions that have failed for minutes.
 *
 * @param lastError null if {@code count} is 0
 */
public record LaunchFailures(int count, @Nullable String lastError) {
  public static final LaunchFailures NONE = new LaunchFailures(0, null);

  public LaunchFailures plus(LaunchFailures later) {
    return later.count == 0 ? this : new LaunchFailures(count + later.count, later.lastError);
  }
}
