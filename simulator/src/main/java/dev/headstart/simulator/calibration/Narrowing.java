package dev.headstart.simulator.calibration;

/**
 * Which configured limits a fit may narrow to the recorded ones. Each includes the earlier ones.
 */
enum Narrowing {
  NONE,
  /** Leads, ramps, and the shares and silences of text warnings. */
  ALL_LEADS;

  boolean includes(Narrowing other) {
    return compareTo(other) >= 0;
  }
}
