package dev.headstart.core.control;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * One committed scaling decision.
 *
 * @param index the decision's index in the control log
 * @param timeMs wall-clock time of the controller
 * @param inputs the measurements behind the decision, by name
 * @param limits the limits that reduced the decision, such as the ceiling or the free slots
 * @param terms the terms of the text alerts, by match. They are users' words, so {@code reason},
 *     which is logged, has none.
 */
public record ScalingDecision(
    long epoch,
    long index,
    long timeMs,
    String phase,
    Actions actions,
    Map<String, Double> inputs,
    List<String> limits,
    String reason,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, List<String>> terms) {
  public ScalingDecision {
    terms = Objects.requireNonNullElse(terms, Map.of());
  }

  public ScalingDecision(
      long epoch,
      long index,
      long timeMs,
      String phase,
      Actions actions,
      Map<String, Double> inputs,
      List<String> limits,
      String reason) {
    this(epoch, index, timeMs, phase, actions, inputs, limits, reason, Map.of());
  }

  /** The number of workers to which each verb applies. */
  public record Actions(int launch, int resume, int suspend, int terminate) {
    public static final Actions NONE = new Actions(0, 0, 0, 0);
  }

  public ScalingDecision withIndex(long logIndex) {
    return new ScalingDecision(
        epoch, logIndex, timeMs, phase, actions, inputs, limits, reason, terms);
  }

  public ScalingDecision withoutTerms() {
    return new ScalingDecision(epoch, index, timeMs, phase, actions, inputs, limits, reason);
  }
}
