package dev.headstart.simulator.calibration;

import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.config.ConfigWriter;
import dev.headstart.core.config.SignalsConfig;
import dev.headstart.simulator.Improvements;
import dev.headstart.simulator.traffic.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.DoubleStream;

/** Says what a calibration found, what that saves and what it risks. */
public final class CalibrationReport {
  private final Calibration calibration;
  private final Candidate unchanged;
  private final Candidate selected;
  private final StringBuilder text = new StringBuilder();

  private CalibrationReport(Calibration calibration) {
    this.calibration = calibration;
    unchanged = calibration.candidates.get(0);
    selected = calibration.selected;
  }

  public static String formatReport(Calibration calibration) {
    CalibrationReport report = new CalibrationReport(calibration);
    report.addBursts();
    report.addSignals();
    report.addSaving();
    report.addRisks();
    Workload lastNight = calibration.nights.get(calibration.nights.size() - 1);
    report.addLine("%nOn %s", lastNight.getName());
    report.text.append(Improvements.describeSavings(lastNight, calibration.getConfig()).indent(2));
    return report.text.toString();
  }

  private void addBursts() {
    List<RecordedBurst> bursts = calibration.bursts.stream().map(WarnedBurst::burst).toList();
    List<WarnedBurst> warned = calibration.bursts.stream().filter(WarnedBurst::hasWarning).toList();
    addLine("Found");
    addLine(
        "  Nights: %d; bursts: %d, of which %d had a warning",
        calibration.nights.size(), bursts.size(), warned.size());
    addRange("Peak", bursts.stream().mapToDouble(RecordedBurst::peakRate), "messages/s");
    addRange(
        "Onset to peak", bursts.stream().mapToDouble(burst -> burst.peakS() - burst.onsetS()), "s");
    addRange("Warning to onset", warned.stream().mapToDouble(WarnedBurst::getLongestLeadS), "s");
  }

  private void addRange(String name, DoubleStream values, String unit) {
    double[] sorted = values.sorted().toArray();
    if (sorted.length > 0) {
      addLine(
          "  %s: %,.0f to %,.0f %s, median %,.0f",
          name, sorted[0], sorted[sorted.length - 1], unit, sorted[sorted.length / 2]);
    }
  }

  private void addSignals() {
    if (!calibration.signals.isEmpty()) {
      addLine(
          "%n  %-16s %8s %14s %14s %12s",
          "signal", "firings", "bursts warned", "no other did", "median lead");
    }
    for (SignalWorth worth : calibration.signals) {
      addLine(
          "  %-16s %8d %14d %14d %12s",
          worth.signal(),
          worth.firingCount(),
          worth.hitCount(),
          worth.neededCount(),
          worth.hitCount() == 0 ? "-" : Math.round(worth.medianLeadS()) + " s");
    }
  }

  private void addSaving() {
    addLine("%nSimulated on these nights");
    addLine(
        "  %-34s %11s %14s   %s",
        "setting", "nights held", "core-seconds", "fitted without each night");
    for (Candidate candidate : calibration.candidates) {
      Candidate heldOut = calibration.heldOut.get(candidate);
      addLine(
          "  %-34s %11d %,14.0f   %s%s",
          candidate.name(),
          candidate.countHeldNights(),
          candidate.sumCoreSeconds(),
          heldOut == null
              ? ""
              : String.format(
                  Locale.ROOT,
                  "%d held, %,.0f",
                  heldOut.countHeldNights(),
                  heldOut.sumCoreSeconds()),
          candidate.equals(selected) ? "  selected" : "");
    }
    if (selected.equals(unchanged)) {
      addLine(
          "  Nothing is changed: %s.",
          calibration.candidates.size() == 1
              ? "a saving needs two nights and at least "
                  + SampleBounds.MIN_SAMPLE_COUNT
                  + " recorded bursts"
              : "no other setting was clearly better on nights that it was not fitted to");
      return;
    }
    double change = selected.sumCoreSeconds() / unchanged.sumCoreSeconds() - 1;
    addLine(
        "  The selected setting costs %.1f%% %s.",
        100 * Math.abs(change), change > 0 ? "more" : "less");
    addLine("%nChanged");
    text.append(ConfigWriter.formatChanges(selected.config(), unchanged.config()).indent(2));
  }

  private void addRisks() {
    addLine("%nRisks: messages may be refused with 429");
    for (int index = 0; index < calibration.nights.size(); index++) {
      if (!selected.outcomes().get(index).contractHeld()) {
        addLine(
            "  on a night like %s, which misses the contract even with this setting",
            calibration.nights.get(index).getName());
      }
    }
    AutoscalerConfig config = selected.config().autoscaler();
    config
        .maxPeak()
        .ifPresent(
            rate ->
                addLine(
                    "  above %,.0f messages/s, until cold workers have started", rate.perSecond()));
    if (config.policy() == AutoscalerConfig.Policy.FEEDBACK) {
      addLine("  in a steeper rise than those recorded, also after a warning");
      return;
    }
    addLine("  in a steeper rise without a warning than those recorded");
    addLine(
        "  in a burst that peaks under %.0f s or over %.0f s after its warning, or begins under %.0f s after it",
        toSeconds(config.minLead()),
        toSeconds(config.maxLead()),
        Math.max(0, toSeconds(config.minLead().minus(config.maxRamp()))));
    addLine("  in a burst that is steeper than a min_ramp of %.0f s", toSeconds(config.minRamp()));
    SignalsConfig signals = config.signals();
    if (signals.sentiment() || signals.keywordVelocity()) {
      addLine(
          "  after a text warning in under %.0f%% of a match's messages",
          100 * signals.warningShare());
      signals
          .maxSilence()
          .ifPresent(
              silence ->
                  addLine(
                      "  after a text warning that ends over %.0f s before its burst",
                      toSeconds(silence)));
    }
  }

  private static double toSeconds(Duration duration) {
    return duration.toMillis() / 1000.0;
  }

  @SuppressWarnings("AnnotateFormatMethod") // Error Prone's annotations are not a dependency.
  private void addLine(String format, Object... values) {
    text.append(String.format(Locale.ROOT, format, values)).append('\n');
  }
}
