package dev.headstart.core.control;

import java.util.List;
import java.util.Map;

/**
 * One committed scaling decision.
 *
 * @param index the decision's index in the control log
 * @param timeMs wall-clock time of the controller
 * @param inputs the measurements behind the decision, by name
 * @param limits the limits that reduced the decision, such as the ceiling or the free slots
 */
public record ScalingDecision(
    long epoch,
    long index,
    long timeMs,
    String phase,
    Actions actions,
    Map<String, Double> inputs,
    List<String> limits,
    String reason) {

  /** The number of workers to which each verb applies. */
  public record Actions(int launch, int resume, int suspend, int terminate) {
    public static final Actions NONE = new Actions(0, 0, 0, 0);
  }

  public ScalingDecision withIndex(long logIndex) {
    return new ScalingDecision(epoch, logIndex, timeMs, phase, actions, inputs, limits, reason);
  }
}
