package dev.headstart.simulator.calibration;

/** Which configured times a fit may narrow to the recorded ones. Each includes the earlier ones. */
enum Narrowing {
  NONE,
  /** The shapes of ramps. */
  SHAPES,
  ALL_LEADS;

  boolean includes(Narrowing other) {
    return compareTo(other) >= 0;
  }
}
