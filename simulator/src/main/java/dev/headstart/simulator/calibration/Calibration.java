package dev.headstart.simulator.calibration;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.simulator.traffic.Workload;
import java.util.List;
import java.util.Map;

/** The result of {@link Calibrator#calibrate}, with the evidence for it. */
public final class Calibration {
  final List<Workload> nights;
  final List<WarnedBurst> bursts;
  final List<SignalWorth> signals;
  final List<Candidate> candidates;

  /** The results of the validated candidates, each night fitted to the other nights. */
  final Map<Candidate, Candidate> heldOut;

  final Candidate selected;

  /** The first of {@code candidates} is the configuration as it was given. */
  Calibration(
      List<Workload> nights,
      List<WarnedBurst> bursts,
      List<SignalWorth> signals,
      List<Candidate> candidates,
      Map<Candidate, Candidate> heldOut,
      Candidate selected) {
    this.nights = nights;
    this.bursts = bursts;
    this.signals = signals;
    this.candidates = candidates;
    this.heldOut = heldOut;
    this.selected = selected;
  }

  public HeadstartConfig getConfig() {
    return selected.config();
  }

  public boolean holdsEveryNight() {
    return selected.holdsEveryNight();
  }
}
