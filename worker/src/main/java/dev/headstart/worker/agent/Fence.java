package dev.headstart.worker.agent;

import dev.headstart.core.control.LogPosition;
import org.jspecify.annotations.Nullable;

/**
 * The highest controller epoch that an agent has accepted, and the position it has applied.
 *
 * @param clusterId the cluster that issued both; null if unknown, as in release 0.1's files
 */
public record Fence(@Nullable String clusterId, long epoch, LogPosition position) {
  public static final Fence INITIAL = new Fence(null, 0, LogPosition.ORIGIN);
}
