package dev.headstart.simulator.calibration;

import static dev.headstart.simulator.calibration.SampleBounds.estimateLowerLimit;
import static dev.headstart.simulator.calibration.SampleBounds.estimateUpperLimit;

import dev.headstart.autoscaler.feedback.RampEstimator;
import dev.headstart.core.Json;
import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.Rate;
import dev.headstart.core.config.SignalsConfig;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.DoubleStream;

/** Turns the recorded bursts and warnings into the limits that the autoscaler plans for. */
final class LimitEstimator {
  private static final double RAMP_MARGIN = 0.1;
  private static final double LEAD_MARGIN = 0.1;
  private static final double SHARE_MARGIN = 0.5;
  private static final double SILENCE_MARGIN = 0.5;
  private static final double MIN_SILENCE_S = 5;
  // Rate noise makes a ramp look steeper, and its peak earlier, than it is.
  private static final double NOISE_TOLERANCE = 0.25;
  private static final double TEXT_DETECTION_S = 2;
  private static final long MAX_RAMP_MS = 120_000;

  private LimitEstimator() {}

  static HeadstartConfig applyPeak(HeadstartConfig config, List<RecordedNight> nights) {
    double ceiling = config.admission().ceiling().perSecond();
    double burstLimit =
        estimateUpperLimit(
            nights.stream()
                .flatMap(night -> night.bursts().stream())
                .mapToDouble(RecordedBurst::peakRate),
            config.autoscaler().maxPeak().map(Rate::perSecond).orElse(ceiling),
            Margins.PEAK,
            0);
    double highestRate = nights.stream().mapToDouble(RecordedNight::peakRate).max().orElse(0);
    double limit = Math.max(burstLimit, (1 + Margins.PEAK) * highestRate);
    return config.with(
        "autoscaler.max_peak", limit < ceiling ? (long) Math.ceil(limit) + "/s" : "");
  }

  /** Enables only {@code signals}, and sets the limits of the {@code bursts} that they preceded. */
  static HeadstartConfig applySignals(
      HeadstartConfig config, Set<String> signals, List<WarnedBurst> bursts, Narrowing narrowing) {
    List<WarnedBurst> warned = bursts.stream().filter(WarnedBurst::hasWarning).toList();
    List<String> events =
        signals.stream().filter(signal -> !RecordedWarning.isTextSignal(signal)).toList();
    HeadstartConfig timed = applyTimes(config, scaleToCeiling(config, warned), narrowing);
    return applySilence(
            narrowing.includes(Narrowing.ALL_LEADS) ? applyShares(timed, warned) : timed,
            warned,
            narrowing)
        .with("autoscaler.policy", "signal")
        .with("autoscaler.signals.sentiment", "" + signals.contains(RecordedWarning.SENTIMENT))
        .with("autoscaler.signals.keyword_velocity", "" + signals.contains(RecordedWarning.KEYWORD))
        .with("autoscaler.signals.warning_events", Json.MAPPER.valueToTree(events).toString());
  }

  /**
   * A larger audience reacts in the same time, and so more steeply. Unless {@code max_peak} rules
   * one out, the bursts are scaled until the highest reaches the ceiling.
   */
  private static List<WarnedBurst> scaleToCeiling(
      HeadstartConfig config, List<WarnedBurst> bursts) {
    double ceiling = config.admission().ceiling().perSecond();
    double peakRate =
        bursts.stream().mapToDouble(warned -> warned.burst().peakRate()).max().orElse(ceiling);
    if (config.autoscaler().maxPeak().isPresent() || peakRate >= ceiling) {
      return bursts;
    }
    return bursts.stream()
        .map(
            warned ->
                new WarnedBurst(warned.burst().scaleRates(ceiling / peakRate), warned.warnings()))
        .toList();
  }

  /** Returns the {@code min_ramp} that is as steep as {@code burst}. */
  private static double measureRampS(RecordedBurst burst, HeadstartConfig config) {
    RampEstimator estimator = new RampEstimator(MAX_RAMP_MS);
    estimator.recordRise(
        burst.steepestRise() / config.admission().ceiling().perSecond(), RiseFinder.RISE_S * 1000L);
    return estimator.getRampMs() / 1000.0;
  }

  private static HeadstartConfig applyTimes(
      HeadstartConfig config, List<WarnedBurst> bursts, Narrowing narrowing) {
    AutoscalerConfig autoscaler = config.autoscaler();
    // The next ramp of the same duration may have a steeper shape.
    double shortestRiseS =
        bursts.stream().mapToDouble(warned -> measureRiseS(warned.burst(), config)).min().orElse(0);
    double minRampS =
        Math.min(
            Math.max(
                toSeconds(autoscaler.minRamp()),
                narrowing.includes(Narrowing.ALL_LEADS) ? shortestRiseS : 0),
            estimateLowerLimit(
                bursts.stream().mapToDouble(warned -> measureRampS(warned.burst(), config)),
                toSeconds(autoscaler.minRamp()),
                RAMP_MARGIN,
                NOISE_TOLERANCE));
    double minLeadS = estimateLeadS(config, bursts, autoscaler.minLead(), NOISE_TOLERANCE);
    double earliestOnsetS = estimateEarliestOnsetS(autoscaler, bursts);
    if (!narrowing.includes(Narrowing.ALL_LEADS)) {
      minLeadS = Math.min(minLeadS, toSeconds(autoscaler.minLead()));
      earliestOnsetS =
          Math.min(earliestOnsetS, toSeconds(autoscaler.minLead().minus(autoscaler.maxRamp())));
    }
    double maxRampS =
        Math.max(
            Math.min(minRampS, toSeconds(autoscaler.getShortestRise())), minLeadS - earliestOnsetS);
    // An alert need only last from a burst's latest warning to its onset.
    double latestOnsetS = toSeconds(autoscaler.maxLead().minus(autoscaler.getShortestRise()));
    latestOnsetS =
        Math.max(
            narrowing.includes(Narrowing.ALL_LEADS) ? 0 : latestOnsetS,
            estimateUpperLimit(
                bursts.stream().mapToDouble(warned -> warned.streamLeads().min().orElseThrow()),
                latestOnsetS,
                LEAD_MARGIN,
                0.03));
    double maxLeadS = Math.max(minLeadS, latestOnsetS + Math.min(minRampS, maxRampS));
    Map<String, String> leadsBySignal =
        estimateSignalLeads(config, bursts, narrowing, minLeadS, maxLeadS);
    // One override, because the keys are validated against each other.
    return config.with(
        "autoscaler",
        "{min_ramp: %s, max_ramp: %s, min_lead: %s, max_lead: %s, signal_leads: %s}"
            .formatted(
                formatSeconds(minRampS),
                formatSeconds(maxRampS),
                formatSeconds(minLeadS),
                formatSeconds(maxLeadS),
                new String(Json.encode(leadsBySignal), StandardCharsets.UTF_8)));
  }

  /**
   * Returns {@code signal_leads}, between {@code minLeadS} and {@code maxLeadS}. It has a value for
   * every configured entry, so that none keeps a value that the bursts or the new limits
   * contradict.
   */
  private static Map<String, String> estimateSignalLeads(
      HeadstartConfig config,
      List<WarnedBurst> bursts,
      Narrowing narrowing,
      double minLeadS,
      double maxLeadS) {
    AutoscalerConfig autoscaler = config.autoscaler();
    Set<String> signals = new TreeSet<>(autoscaler.signalLeads().keySet());
    bursts.forEach(warned -> warned.warnings().forEach(warning -> signals.add(warning.signal())));
    Map<String, String> leadsBySignal = new TreeMap<>();
    for (String signal : signals) {
      List<WarnedBurst> own =
          bursts.stream()
              .map(warned -> warned.filterWarnings(warning -> warning.signal().equals(signal)))
              .filter(WarnedBurst::hasWarning)
              .toList();
      boolean hasEntry = autoscaler.signalLeads().containsKey(signal);
      Duration configuredLead = autoscaler.signalLeads().getOrDefault(signal, autoscaler.minLead());
      // An entry delays the hedge by all of its excess, so any earlier burst shortens it.
      double leadS = estimateLeadS(config, own, configuredLead, hasEntry ? 0 : NOISE_TOLERANCE);
      if (!narrowing.includes(Narrowing.ALL_LEADS)) {
        leadS = Math.min(leadS, toSeconds(configuredLead));
      }
      leadS = Math.max(minLeadS, Math.min(leadS, maxLeadS));
      if (hasEntry
          || (own.size() >= SampleBounds.MIN_SAMPLE_COUNT
              && leadS > (1 + LEAD_MARGIN) * minLeadS)) {
        leadsBySignal.put(signal, formatSeconds(leadS));
      }
    }
    return leadsBySignal;
  }

  /** Its margin is small, because min_lead already has one for a burst that is early and steep. */
  private static double estimateEarliestOnsetS(AutoscalerConfig config, List<WarnedBurst> bursts) {
    double configuredS = toSeconds(config.minLead().minus(config.maxRamp()));
    double measuredS =
        bursts.stream().mapToDouble(LimitEstimator::measureOnsetLeadS).min().orElse(configuredS)
            / (1 + LEAD_MARGIN / 2);
    boolean later = measuredS > configuredS && bursts.size() >= SampleBounds.MIN_SAMPLE_COUNT;
    return later || measuredS < (1 - NOISE_TOLERANCE) * configuredS ? measuredS : configuredS;
  }

  private static double estimateLeadS(
      HeadstartConfig config, List<WarnedBurst> bursts, Duration configuredLead, double tolerance) {
    return estimateLowerLimit(
        bursts.stream()
            .mapToDouble(
                warned -> measureOnsetLeadS(warned) + measureRiseS(warned.burst(), config)),
        toSeconds(configuredLead),
        LEAD_MARGIN,
        tolerance);
  }

  private static double measureOnsetLeadS(WarnedBurst warned) {
    WarnedBurst text = selectTextWarnings(warned);
    double textLeadS = text.hasWarning() ? text.getLongestLeadS() + TEXT_DETECTION_S : 0;
    return Math.max(warned.getLongestLeadS(), textLeadS);
  }

  /**
   * Returns the longest design ramp to the ceiling that is as steep and as early as {@code burst}.
   */
  private static double measureRiseS(RecordedBurst burst, HeadstartConfig config) {
    RampEstimator estimator = new RampEstimator(MAX_RAMP_MS);
    estimator.recordRise(
        burst.peakRate() / config.admission().ceiling().perSecond(),
        1000L * (burst.peakS() - burst.onsetS()));
    return Math.min(measureRampS(burst, config), estimator.getRampMs() / 1000.0);
  }

  /** Raises both keyword thresholds in proportion where every real warning was far above them. */
  private static HeadstartConfig applyShares(HeadstartConfig config, List<WarnedBurst> bursts) {
    SignalsConfig signals = config.autoscaler().signals();
    DoubleStream shares =
        bursts.stream()
            .flatMapToDouble(
                warned ->
                    selectTextWarnings(warned).warnings().stream()
                        .mapToDouble(
                            warning -> Math.max(signals.warningShare(), warning.keywordShare()))
                        .max()
                        .stream());
    double share =
        estimateLowerLimit(shares, signals.warningShare(), SHARE_MARGIN, NOISE_TOLERANCE);
    long percent = (long) (100 * Math.min(0.5, share));
    if (percent <= 100 * signals.warningShare()) {
      return config;
    }
    long minPercent =
        (long) Math.ceil(percent * signals.minKeywordShare() / signals.warningShare());
    return config
        .with("autoscaler.signals.warning_share", percent + "%")
        .with("autoscaler.signals.min_keyword_share", Math.min(40, minPercent) + "%");
  }

  /** Ends a text alert soon after its signal where every real one lasted until near its onset. */
  private static HeadstartConfig applySilence(
      HeadstartConfig config, List<WarnedBurst> bursts, Narrowing narrowing) {
    double[] silences =
        bursts.stream()
            .flatMapToDouble(
                warned ->
                    selectTextWarnings(warned).warnings().stream()
                        .mapToDouble(warning -> warned.burst().onsetS() - warning.endS())
                        .min()
                        .stream())
            .map(seconds -> Math.max(MIN_SILENCE_S, seconds))
            .toArray();
    AutoscalerConfig autoscaler = config.autoscaler();
    Duration alertDuration = autoscaler.maxLead().minus(autoscaler.getShortestRise());
    double configuredS = toSeconds(autoscaler.signals().maxSilence().orElse(alertDuration));
    double silenceS =
        Math.max(
            narrowing.includes(Narrowing.ALL_LEADS) ? 0 : configuredS,
            estimateUpperLimit(DoubleStream.of(silences), configuredS, SILENCE_MARGIN, 0));
    return config.with(
        "autoscaler.signals.max_silence",
        silenceS < toSeconds(alertDuration) ? formatSeconds(silenceS) : "");
  }

  private static WarnedBurst selectTextWarnings(WarnedBurst warned) {
    return warned.filterWarnings(warning -> RecordedWarning.isTextSignal(warning.signal()));
  }

  private static double toSeconds(Duration duration) {
    return duration.toMillis() / 1000.0;
  }

  private static String formatSeconds(double seconds) {
    return Math.max(1, Math.round(10 * seconds)) * 100 + "ms";
  }
}
