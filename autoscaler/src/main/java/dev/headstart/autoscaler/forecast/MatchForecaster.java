package dev.headstart.autoscaler.forecast;

import dev.headstart.autoscaler.feedback.RampEstimator;
import dev.headstart.autoscaler.feedback.SignalStatistics;
import dev.headstart.autoscaler.signal.DigestMerger;
import dev.headstart.autoscaler.signal.SignalKind;
import dev.headstart.autoscaler.signal.SignalReading;
import dev.headstart.autoscaler.signal.TextFiring;
import dev.headstart.autoscaler.signal.TextSample;
import dev.headstart.autoscaler.signal.TextSignals;
import dev.headstart.autoscaler.signal.TopicScreen;
import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.message.MatchEvent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs the detectors of one match and keeps its alert and burst state. Not thread-safe. */
final class MatchForecaster {

  private final AutoscalerConfig config;
  private final BurstTracker burst;
  private final MatchAlert alert;
  private final RampEstimator ramp;
  private final RateMeter meter = new RateMeter();
  private final Audience audience = new Audience();
  // Takes about 1 MB, and so is created for the first text.
  private @Nullable TextSignals textSignals;
  private @Nullable TopicScreen screen;
  private TextCoverage coverage = TextCoverage.NONE;
  private double recentRate;
  private long lastActivityMs;
  private boolean hasHadTraffic;

  MatchForecaster(
      AutoscalerConfig config, SignalStatistics statistics, RampEstimator ramp, long nowMs) {
    this.config = config;
    this.alert = new MatchAlert(config, statistics);
    this.burst = new BurstTracker(config.minRamp().toMillis());
    this.ramp = ramp;
    this.lastActivityMs = nowMs;
  }

  void addEvent(MatchEvent event, long nowMs) {
    lastActivityMs = nowMs;
    if (usesSignals()) {
      alert.addEvent(event, nowMs);
    }
  }

  /** Adds the messages per second of one digest interval. */
  void addRate(double rate, double ceiling, long nowMs) {
    meter.addRate(rate);
    if (rate > 0) {
      lastActivityMs = nowMs;
      hasHadTraffic = true;
      alert.setMuted(false);
    }
    if (burst.addRate(rate, isHedged(), ceiling, nowMs)) {
      alert.resolveBurst(
          burst.getOnsetMs(), (burst.getLoad() - burst.getRates().getBaselineRate()) / ceiling);
      ramp.recordRise(burst.getSteepestRise() / ceiling, BurstTracker.RISE_SECONDS * 1000L);
    }
    recentRate = Math.max(burst.getRates().getBaselineRate(), burst.getRates().getRate(4));
  }

  /** Adds the texts of the same interval. The full detectors skip one below {@code minFullRate}. */
  void addTexts(
      DigestMerger.MatchTraffic traffic, double minFullRate, int screenCount, long nowMs) {
    List<TextSample> samples = usesSignals() ? traffic.samples() : List.of();
    List<TextSample> fullSamples = traffic.rate() < minFullRate ? List.of() : samples;
    if (textSignals == null && coverage.hasFullDetectors() && !fullSamples.isEmpty()) {
      textSignals = new TextSignals(config.signals(), config.maxLead());
    }
    if (textSignals != null) {
      textSignals.addSamples(fullSamples, burst.getRates(), burst.isConfirmedAndRising(), nowMs);
    }
    if (screen == null && coverage.needsScreen() && !samples.isEmpty()) {
      screen = new TopicScreen(config.signals(), config.maxLead());
    }
    if (screen != null) {
      screen.addSamples(samples, screenCount, nowMs);
    }
  }

  /** A match that grows keeps its screen, whose baseline is older than that of new detectors. */
  void setCoverage(TextCoverage coverage) {
    this.coverage = coverage;
    if (!coverage.hasFullDetectors()) {
      textSignals = null;
    }
    if (coverage == TextCoverage.NONE) {
      screen = null;
    }
  }

  TextCoverage getCoverage() {
    return coverage;
  }

  /** Returns the higher of the baseline and the latest seconds' rate, in messages per second. */
  double getRecentRate() {
    return recentRate;
  }

  Audience getAudience() {
    return audience;
  }

  /**
   * Returns the highest rate of this match's next burst, which is infinite if nothing bounds it.
   *
   * @param expectedPeak that of its fixture, or infinity. A rate above it proves it wrong.
   */
  double getPeakRate(double expectedPeak) {
    double ratio = getMaxBurstRatio();
    boolean isBounded = Double.isFinite(ratio) && !alert.getActiveWarnings().isEmpty();
    return Math.min(
        burst.getRates().getRate(2) > expectedPeak ? Double.POSITIVE_INFINITY : expectedPeak,
        ratio * (isBounded ? audience.getRate() : Math.max(1, recentRate)));
  }

  private double getMaxBurstRatio() {
    return config.maxBurstRatio().orElse(Double.POSITIVE_INFINITY);
  }

  /** With {@code isPooled}, {@link SmallMatchPool} forecasts the rate and finds the bursts. */
  MatchForecast updateForecast(
      String match, boolean isPooled, double ceiling, long horizonMs, long nowMs) {
    SignalReading reading =
        textSignals == null
            ? SignalReading.ofRates(burst.getRates())
            : textSignals.createReading(burst.getRates());
    if (coverage == TextCoverage.SECONDARY) {
      reading =
          reading.withFirings(
              reading.firings().stream().filter(TextFiring::confirmed).toList(), 0, 0);
    }
    if (screen != null) {
      reading = screen.extendReading(reading);
    }
    alert.addFirings(reading.firings(), nowMs);
    if (!burst.isBeforePeak()) {
      alert.expireWarnings(nowMs);
    }
    // A weak signal may end at the onset of its burst.
    alert.updateActiveWarnings(burst.isBeforePeak() ? burst.getOnsetMs() : nowMs);
    audience.updateRate(burst.getRates(), alert.getActiveWarnings(), getMaxBurstRatio(), nowMs);
    List<SignalKind> signals =
        alert.getActiveWarnings().stream().map(Warning::signal).distinct().toList();
    Phase burstPhase = isPooled ? Phase.QUIET : burst.getPhase();
    return new MatchForecast(
        match,
        signals.isEmpty() || burstPhase == Phase.BURST ? burstPhase : Phase.ALERT,
        reading,
        meter.getRate(),
        isPooled ? 0 : getRise(nowMs).forecastRate(ceiling, horizonMs),
        signals);
  }

  Rise getRise(long nowMs) {
    return burst.getRise(isHedged(), config.maxRamp().toMillis(), nowMs);
  }

  BurstTracker getBurst() {
    return burst;
  }

  MatchAlert getAlert() {
    return alert;
  }

  boolean hasHadTraffic() {
    return hasHadTraffic;
  }

  long getLastActivityMs() {
    return lastActivityMs;
  }

  boolean isHedged() {
    return !alert.getActiveWarnings().isEmpty() || config.standingHedge() > 0;
  }

  boolean usesSignals() {
    return config.policy() == AutoscalerConfig.Policy.SIGNAL;
  }
}
