package dev.headstart.workload.generator;

/** How a burst rises from its onset to its peak. */
enum RampShape {
  LINEAR,
  /** Steepest in the middle, at 1.5 times the linear slope. */
  S_CURVE,
  /** Steepest at the peak, at twice the linear slope. */
  CONVEX,
  /** Steepest at the onset, at twice the linear slope. */
  CONCAVE;

  /** Maps progress in [0, 1] to height in [0, 1]. */
  double computeHeight(double progress) {
    return switch (this) {
      case LINEAR -> progress;
      case S_CURVE -> progress * progress * (3 - 2 * progress);
      case CONVEX -> progress * progress;
      case CONCAVE -> progress * (2 - progress);
    };
  }
}
