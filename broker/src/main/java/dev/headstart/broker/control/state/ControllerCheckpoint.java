package dev.headstart.broker.control.state;

import dev.headstart.autoscaler.AutoscalerState;
import dev.headstart.core.control.CostStatus;

/**
 * What a successor adopts besides the fleet.
 *
 * @param handledEventCount how many of the cluster's events {@code autoscaler} includes
 * @param timeMs the Unix time until which {@code cost} is billed; 0 before format 4
 */
public record ControllerCheckpoint(
    AutoscalerState autoscaler, CostStatus cost, long handledEventCount, long timeMs) {
  static final ControllerCheckpoint INITIAL =
      new ControllerCheckpoint(AutoscalerState.INITIAL, CostStatus.ZERO, 0, 0);
}
