package dev.headstart.simulator.calibration;

import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.message.MatchEventType;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Pairs the recorded warnings with the bursts that followed them, and judges each signal. */
final class SignalEvidence {
  private static final double MIN_LEAD_S = 2;
  private static final double SEARCHED_MULTIPLE_OF_MAX_LEAD = 2;
  // A warning this early leaves time for any resume, so an earlier one adds nothing.
  private static final double SUFFICIENT_LEAD_S = 40;
  private static final double SAME_LEAD_S = 3;
  // Of two redundant signals, the first is disabled.
  private static final List<String> SIGNALS =
      Stream.concat(
              Stream.of(RecordedWarning.SENTIMENT, RecordedWarning.KEYWORD),
              Stream.of(MatchEventType.values()).map(MatchEventType::getWireName))
          .toList();

  private final List<RecordedNight> nights;
  private final AutoscalerConfig config;

  SignalEvidence(List<RecordedNight> nights, AutoscalerConfig config) {
    this.nights = nights;
    this.config = config;
  }

  /** Returns the configured signals, with the useful events and without the useless signals. */
  Set<String> selectSignals() {
    Set<String> selected = new LinkedHashSet<>();
    if (config.signals().sentiment()) {
      selected.add(RecordedWarning.SENTIMENT);
    }
    if (config.signals().keywordVelocity()) {
      selected.add(RecordedWarning.KEYWORD);
    }
    selected.addAll(config.signals().warningEvents());
    // Without bursts, every signal looks useless.
    int burstCount = nights.stream().mapToInt(night -> night.bursts().size()).sum();
    for (String signal : SIGNALS) {
      SignalWorth worth = measureWorth(signal, selected);
      if (worth.shouldEnable()) {
        selected.add(signal);
      } else if (worth.shouldDisable(burstCount) && burstCount >= SampleBounds.MIN_SAMPLE_COUNT) {
        selected.remove(signal);
        // The sentiment alone may fire too rarely to be judged.
        if (signal.equals(RecordedWarning.KEYWORD)
            && measureWorth(RecordedWarning.SENTIMENT, selected).neededCount() == 0) {
          selected.remove(RecordedWarning.SENTIMENT);
        }
      }
    }
    return selected;
  }

  /** Returns the worth of each signal that fired, beside the selected ones. */
  List<SignalWorth> listWorths() {
    Set<String> selected = selectSignals();
    return SIGNALS.stream()
        .map(signal -> measureWorth(signal, selected))
        .filter(worth -> worth.firingCount() > 0)
        .toList();
  }

  /** Returns every burst, with its warnings from {@code signals}. */
  List<WarnedBurst> listBursts(Set<String> signals) {
    List<WarnedBurst> bursts = new ArrayList<>();
    double maxLeadS = (double) config.maxLead().toSeconds();
    for (RecordedNight night : nights) {
      for (RecordedBurst burst : night.bursts()) {
        WarnedBurst searched =
            new WarnedBurst(burst, night.warnings())
                .filterWarnings(
                    warning ->
                        signals.contains(warning.signal())
                            && precedesBurst(
                                warning, burst, SEARCHED_MULTIPLE_OF_MAX_LEAD * maxLeadS));
        WarnedBurst expected =
            searched.filterWarnings(warning -> precedesBurst(warning, burst, maxLeadS));
        bursts.add(expected.hasWarning() ? expected : searched);
      }
    }
    return bursts;
  }

  private boolean precedesBurst(RecordedWarning warning, RecordedBurst burst, double maxLeadS) {
    double leadS = burst.onsetS() - warning.startS();
    return leadS >= MIN_LEAD_S
        && leadS <= maxLeadS
        && warning.match().equals(burst.match())
        && warning.startS() >= burst.previousPeakS()
        && (warning.confirmed() || warning.endS() >= burst.onsetS());
  }

  private SignalWorth measureWorth(String signal, Set<String> selected) {
    Set<String> signals = new LinkedHashSet<>(selected);
    signals.add(signal);
    List<Double> leads = new ArrayList<>();
    long neededCount = 0;
    for (WarnedBurst burst : listBursts(signals)) {
      WarnedBurst own = burst.filterWarnings(warning -> warning.signal().equals(signal));
      WarnedBurst others = burst.filterWarnings(warning -> !warning.signal().equals(signal));
      if (own.hasWarning()) {
        leads.add(own.getLongestLeadS());
        double gainS =
            Math.min(SUFFICIENT_LEAD_S, own.getLongestLeadS()) - others.getLongestLeadS();
        neededCount += !others.hasWarning() || gainS > SAME_LEAD_S ? 1 : 0;
      }
    }
    long firingCount =
        nights.stream()
            .flatMap(
                night -> night.warnings().stream().filter(warning -> !isReaction(warning, night)))
            .filter(warning -> warning.signal().equals(signal))
            .count();
    leads.sort(null);
    double medianLeadS = leads.isEmpty() ? 0 : leads.get(leads.size() / 2);
    return new SignalWorth(signal, firingCount, leads.size(), neededCount, medianLeadS);
  }

  /** A signal that fires during a rise is neither a warning nor a false alarm. */
  private static boolean isReaction(RecordedWarning warning, RecordedNight night) {
    return night.bursts().stream()
        .anyMatch(
            burst ->
                burst.match().equals(warning.match())
                    && warning.startS() > burst.onsetS() - MIN_LEAD_S
                    && warning.startS() <= burst.peakS());
  }
}
