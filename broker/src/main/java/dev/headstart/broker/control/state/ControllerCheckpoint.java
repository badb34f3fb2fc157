package dev.headstart.broker.control.state;

import dev.headstart.autoscaler.AutoscalerState;
import dev.headstart.core.control.CostStatus;

/**
 * What a successor adopts besides the fleet.
 *
 * @param handledEventCount how many of the cluster's events {@code autoscaler} includes
 */
public record ControllerCheckpoint(
    AutoscalerState autoscaler, CostStatus cost, long handledEventCount) {
  static final ControllerCheckpoint INITIAL =
      new ControllerCheckpoint(AutoscalerState.INITIAL, CostStatus.ZERO, 0);
}
