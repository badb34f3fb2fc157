package dev.headstart.worker.agent;

import dev.headstart.core.control.LogPosition;

/** The highest controller epoch that an agent has accepted, and the position it has applied. */
public record Fence(long epoch, LogPosition position) {
  public static final Fence INITIAL = new Fence(0, LogPosition.ORIGIN);
}
