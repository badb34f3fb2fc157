package dev.headstart.autoscaler.signal;

/** An online least-squares fit of a line. Not thread-safe. */
final class LinearFit {
  private long pointCount;
  private double meanX;
  private double meanY;
  private double squaresX;
  private double squaresY;
  private double products;

  void addPoint(double x, double y) {
    pointCount++;
    double deviationX = x - meanX;
    double deviationY = y - meanY;
    meanX += deviationX / pointCount;
    meanY += deviationY / pointCount;
    squaresX += deviationX * (x - meanX);
    squaresY += deviationY * (y - meanY);
    products += deviationX * (y - meanY);
  }

  /** Returns the slope minus two standard errors, or 0 if the points determine no slope. */
  double computeLowestSlope() {
    if (pointCount < 3 || squaresX < 1e-9) {
      return 0;
    }
    double slope = products / squaresX;
    double residualVariance = Math.max(0, squaresY - slope * products) / (pointCount - 2);
    return slope - 2 * Math.sqrt(residualVariance / squaresX);
  }
}
