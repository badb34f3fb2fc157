package dev.headstart.broker.control;

import static dev.headstart.broker.http.ApiRequest.requireField;

import dev.headstart.autoscaler.RuntimeSettings;
import dev.headstart.broker.control.controller.CalibrationFormat;
import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiRequest;
import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.config.ConfigLoader;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.Rate;
import dev.headstart.core.config.SignalsConfig;
import dev.headstart.core.config.StorageConfig;
import dev.headstart.core.config.Tenants;
import dev.headstart.core.config.Units;
import dev.headstart.core.control.FixtureSchedule;
import dev.headstart.core.message.MatchEventType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses and validates the bodies of {@code PUT /v1/settings/...}. */
final class SettingsParser {
  private static final double MAX_CEILING = 1e9;
  private static final Duration MAX_PIN_DURATION = Duration.ofDays(1);

  private record CeilingBody(@Nullable String ceiling) {}

  private record RetentionBody(@Nullable String retention) {}

  private record PinBody(@Nullable Double workers, @Nullable String duration) {}

  private record CalibrationBody(@Nullable String autoscaler) {}

  private SettingsParser() {}

  static double parseCeiling(ApiRequest request) {
    double ceiling =
        Units.parseRate(requireField("ceiling", request.parseJsonBody(CeilingBody.class).ceiling()))
            .perSecond();
    if (ceiling < 1 || ceiling > MAX_CEILING) {
      throw new ApiException(
          400, "field \"ceiling\" must be between 1/s and " + new Rate(MAX_CEILING));
    }
    return ceiling;
  }

  static Duration parseRetention(ApiRequest request) {
    Duration retention =
        Units.parseDuration(
            requireField("retention", request.parseJsonBody(RetentionBody.class).retention()));
    if (retention.compareTo(StorageConfig.MIN_RETENTION) < 0) {
      throw new ApiException(400, "field \"retention\" must be at least 1s");
    }
    return retention;
  }

  static List<RuntimeSettings.Fixture> parseSchedule(ApiRequest request) {
    return FixtureSchedule.parse(ConfigLoader.decodeText(request.getBody())).fixtures().stream()
        .map(
            fixture ->
                new RuntimeSettings.Fixture(
                    fixture.match(),
                    fixture.getStartMs(),
                    fixture.getEndMs(),
                    fixture.expectedPeak().map(Rate::perSecond).orElse(0.0)))
        .toList();
  }

  static Tenants parseTenants(ApiRequest request) {
    return ConfigLoader.parseTenants(ConfigLoader.decodeText(request.getBody()));
  }

  /** Returns the request's section in the {@link CalibrationFormat}. */
  static String parseCalibration(ApiRequest request, HeadstartConfig config) {
    AutoscalerConfig configured = config.autoscaler();
    String machines = CalibrationFormat.formatMachineValues(configured);
    AutoscalerConfig calibrated =
        ConfigLoader.parseYaml(
            requireField("autoscaler", request.parseJsonBody(CalibrationBody.class).autoscaler()),
            CalibrationFormat.createBase(configured));
    if (!calibrated.equals(ConfigLoader.parseYaml(machines, calibrated))) {
      throw new ApiException(
          400,
          "a calibration cannot change "
              + machines
              + "; run calibrate with the cluster's --config");
    }
    // Calibration removes only standard names, and only from warning_events.
    SignalsConfig own = configured.signals();
    SignalsConfig signals = calibrated.signals();
    List<String> ownWarnings = new ArrayList<>(own.warningEvents());
    ownWarnings.removeAll(
        Stream.of(MatchEventType.values()).map(MatchEventType::getWireName).toList());
    requireNames("warning_events", ownWarnings, signals.warningEvents());
    requireNames("cancel_events", own.cancelEvents().keySet(), signals.cancelEvents().keySet());
    requireNames("ignored_events", own.ignoredEvents(), signals.ignoredEvents());
    return CalibrationFormat.encodeCalibration(calibrated, config);
  }

  private static void requireNames(
      String setting, Collection<String> configuredNames, Collection<String> calibratedNames) {
    List<String> droppedNames = new ArrayList<>(configuredNames);
    droppedNames.removeAll(calibratedNames);
    if (!droppedNames.isEmpty()) {
      throw new ApiException(
          400,
          "the calibration's %s lacks %s; run calibrate with the cluster's --config"
              .formatted(setting, droppedNames));
    }
  }

  static RuntimeSettings.Pin parsePin(ApiRequest request, int maxWorkers, long timeMs) {
    PinBody body = request.parseJsonBody(PinBody.class);
    double requestedCount = requireField("workers", body.workers());
    int workerCount = (int) requestedCount;
    if (workerCount != requestedCount || workerCount < 1 || workerCount > maxWorkers) {
      throw new ApiException(
          400,
          "field \"workers\" must be a whole number between 1 and autoscaler.max_workers ("
              + maxWorkers
              + "), found "
              + requestedCount);
    }
    Duration duration = Units.parseDuration(requireField("duration", body.duration()));
    if (duration.toSeconds() < 1 || duration.compareTo(MAX_PIN_DURATION) > 0) {
      throw new ApiException(400, "field \"duration\" must be between 1s and 24h");
    }
    return new RuntimeSettings.Pin(workerCount, timeMs + duration.toMillis());
  }
}
