package dev.headstart.simulator.calibration;

import dev.headstart.core.config.HeadstartConfig;
import java.util.List;

/** The result of {@link Calibrator#calibrate}, with the evidence for it. */
public final class Calibration {
  final List<String> nightNames;
  final List<WarnedBurst> bursts;
  final List<SignalWorth> signals;
  final List<Candidate> candidates;
  final Candidate selected;

  /** The first of {@code candidates} is the configuration as it was given. */
  Calibration(
      List<String> nightNames,
      List<WarnedBurst> bursts,
      List<SignalWorth> signals,
      List<Candidate> candidates,
      Candidate selected) {
    this.nightNames = nightNames;
    this.bursts = bursts;
    this.signals = signals;
    this.candidates = candidates;
    this.selected = selected;
  }

  public HeadstartConfig getConfig() {
    return selected.config();
  }

  public boolean holdsEveryNight() {
    return selected.holdsEveryNight();
  }
}
