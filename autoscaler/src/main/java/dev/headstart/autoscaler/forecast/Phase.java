package dev.headstart.autoscaler.forecast;

/** The forecast state of a match or of the cluster, in ascending order of urgency. */
public enum Phase {
  QUIET,
  DECAY,
  ALERT,
  BURST
}
