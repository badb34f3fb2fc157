package dev.headstart.simulator.calibration;

import dev.headstart.autoscaler.feedback.RampEstimator;
import dev.headstart.autoscaler.feedback.SignalStatistics;
import dev.headstart.autoscaler.forecast.Forecaster;
import dev.headstart.autoscaler.forecast.MatchForecast;
import dev.headstart.autoscaler.signal.MovingAverage;
import dev.headstart.autoscaler.signal.SignalReading;
import dev.headstart.autoscaler.signal.TextFiring;
import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.simulator.traffic.Interval;
import dev.headstart.simulator.traffic.Workload;
import dev.headstart.workload.Names;
import dev.headstart.workload.trace.EventLine;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Runs the production detectors over one night, and lists its warnings and bursts. */
final class NightScanner {
  private static final int SUSTAINED_SHARE_INTERVALS = 8;
  // Later texts may be the burst's own reactions.
  private static final long SHARE_MEASUREMENT_MS = 7000;

  private record FiringKey(String match, String signal, long startMs) {}

  private record MatchState(RiseFinder rises, MovingAverage keywordShare) {}

  private final double ceiling;
  private final Forecaster forecaster;
  private final Map<String, MatchState> matches = new LinkedHashMap<>();
  private final Map<FiringKey, RecordedWarning> warnings = new LinkedHashMap<>();
  private final List<RecordedBurst> bursts = new ArrayList<>();
  private double peakRate;

  private NightScanner(HeadstartConfig config) {
    ceiling = config.admission().ceiling().perSecond();
    AutoscalerConfig autoscaler = config.with("autoscaler.policy", "signal").autoscaler();
    forecaster =
        new Forecaster(
            autoscaler, new SignalStatistics(), new RampEstimator(autoscaler.minRamp().toMillis()));
  }

  static RecordedNight scanNight(Workload night, HeadstartConfig config) {
    NightScanner scanner = new NightScanner(config);
    night.streamIntervalsWithTexts(scanner::addInterval);
    night.getEvents().forEach(scanner::addEvent);
    scanner.matches.values().forEach(match -> match.rises().finishMatch());
    return new RecordedNight(
        scanner.bursts, List.copyOf(scanner.warnings.values()), scanner.peakRate);
  }

  private void addInterval(Interval interval) {
    long nowMs = interval.startMs() + Interval.DURATION_MS;
    forecaster.addInputs(interval.digests(), List.of(), ceiling, nowMs);
    List<MatchForecast> forecasts = forecaster.updateForecast(ceiling, 0, nowMs).matches();
    double totalRate = forecasts.stream().mapToDouble(forecast -> forecast.signals().rate()).sum();
    for (MatchForecast forecast : forecasts) {
      MatchState match =
          matches.computeIfAbsent(
              forecast.match(),
              name ->
                  new MatchState(
                      new RiseFinder(name, ceiling, bursts),
                      new MovingAverage(SUSTAINED_SHARE_INTERVALS)));
      SignalReading reading = forecast.signals();
      match.keywordShare().addValue(reading.keywordShare());
      for (TextFiring firing : reading.firings()) {
        addFiring(forecast.match(), firing, match.keywordShare().getMean(), nowMs);
      }
      if (nowMs % 1000 == 0) {
        peakRate = Math.max(peakRate, totalRate);
        match.rises().addSecond((int) (nowMs / 1000), reading.rate(), totalRate);
      }
    }
  }

  private void addFiring(String match, TextFiring firing, double keywordShare, long nowMs) {
    FiringKey key = new FiringKey(match, Names.formatName(firing.signal()), firing.startMs());
    RecordedWarning previous = warnings.get(key);
    double highestShare = previous == null ? 0 : previous.keywordShare();
    warnings.put(
        key,
        new RecordedWarning(
            match,
            key.signal(),
            firing.startMs() / 1000.0,
            nowMs / 1000.0,
            firing.confirmed(),
            nowMs - firing.startMs() > SHARE_MEASUREMENT_MS
                ? highestShare
                : Math.max(highestShare, keywordShare)));
  }

  private void addEvent(EventLine event) {
    FiringKey key = new FiringKey(event.match(), event.event(), event.timeMs());
    double timeS = event.timeMs() / 1000.0;
    warnings.put(key, new RecordedWarning(key.match(), key.signal(), timeS, timeS, true, 0));
  }
}
