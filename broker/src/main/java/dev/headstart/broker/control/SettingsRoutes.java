package dev.headstart.broker.control;

import dev.headstart.autoscaler.RuntimeSettings;
import dev.headstart.broker.control.state.ControlEntry;
import dev.headstart.broker.http.AccessRole;
import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiRequest;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.http.HttpRouter;
import dev.headstart.broker.http.RouteHandler;
import dev.headstart.broker.shard.ShardService;
import dev.headstart.broker.shard.ShardStatistics;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.Rate;
import dev.headstart.core.config.StorageConfig;
import dev.headstart.core.config.Units;
import dev.headstart.core.control.FixtureSchedule;
import dev.headstart.core.control.SettingsStatus;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * {@code /v1/settings}: the values that change without a restart. A PUT overrides the configuration
 * file until the matching DELETE. Both are replicated before the 200, which shows the new settings.
 */
final class SettingsRoutes {
  private static final Logger LOG = LoggerFactory.getLogger(SettingsRoutes.class);
  private static final String PATH = "/v1/settings";
  private static final double MAX_CEILING = 1e9;
  private static final Duration MAX_PIN_DURATION = Duration.ofDays(1);

  private record CeilingBody(@Nullable String ceiling) {}

  private record RetentionBody(@Nullable String retention) {}

  private record PinBody(@Nullable Integer workers, @Nullable String duration) {}

  private final HeadstartConfig config;
  private final ControlClient client;
  private final ShardService shards;

  SettingsRoutes(HeadstartConfig config, ControlClient client, ShardService shards) {
    this.config = config;
    this.client = client;
    this.shards = shards;
  }

  void registerRoutes(HttpRouter router) {
    router.addRoute("GET", PATH, AccessRole.CONSUME, request -> readSettings(findRetentionMs()));
    addSetting(
        router,
        "ceiling",
        request -> setCeiling(parseCeiling(request)),
        request -> setCeiling(null));
    addSetting(
        router,
        "retention",
        request -> setRetention(Optional.of(parseRetention(request))),
        request -> setRetention(Optional.empty()));
    addSetting(
        router,
        "schedule",
        request -> setSchedule(parseSchedule(request)),
        request -> setSchedule(List.of()));
    addSetting(router, "pin", request -> setPin(parsePin(request)), request -> setPin(null));
  }

  private static void addSetting(
      HttpRouter router, String name, RouteHandler set, RouteHandler reset) {
    router.addRoute("PUT", PATH + "/" + name, AccessRole.ADMIN, set);
    router.addRoute("DELETE", PATH + "/" + name, AccessRole.ADMIN, reset);
  }

  private CompletableFuture<ApiResponse> setCeiling(@Nullable Double ceiling) {
    return commitChange(
        new ControlEntry.SetCeiling(ControlClient.createRequestId(), ceiling),
        ceiling == null
            ? "Restored the configured ceiling"
            : "Set the ceiling to " + new Rate(ceiling));
  }

  private CompletableFuture<ApiResponse> setSchedule(List<RuntimeSettings.Fixture> fixtures) {
    return commitChange(
        new ControlEntry.SetSchedule(ControlClient.createRequestId(), fixtures),
        "Set a schedule of " + fixtures.size() + " fixtures");
  }

  private CompletableFuture<ApiResponse> setPin(RuntimeSettings.@Nullable Pin pin) {
    return commitChange(
        new ControlEntry.SetPin(ControlClient.createRequestId(), pin),
        pin == null
            ? "Removed the pin"
            : "Pinned " + pin.workerCount() + " hot workers until " + formatTime(pin.untilMs()));
  }

  private CompletableFuture<ApiResponse> setRetention(Optional<Duration> override) {
    Duration retention = override.orElse(config.storage().retention());
    return shards
        .setRetention(override)
        .thenCompose(
            committed -> {
              LOG.info("Set the retention to {} s", retention.toSeconds());
              return readSettings(retention.toMillis());
            });
  }

  private CompletableFuture<ApiResponse> commitChange(
      ControlEntry.Request change, String description) {
    return client
        .appendRequest(change)
        .thenCompose(
            committed -> {
              LOG.info("{}", description);
              return readSettings(findRetentionMs());
            });
  }

  private CompletableFuture<ApiResponse> readSettings(@Nullable Long retentionMs) {
    return client
        .readView(0)
        .thenApply(
            view -> {
              RuntimeSettings settings = view.settings();
              RuntimeSettings.Pin pin = settings.pin();
              return ApiResponse.ofJson(
                  new SettingsStatus(
                      settings.resolveCeiling(config.admission()),
                      retentionMs,
                      pin == null || pin.untilMs() <= System.currentTimeMillis()
                          ? null
                          : new SettingsStatus.Pin(pin.workerCount(), formatTime(pin.untilMs())),
                      settings.fixtures().stream()
                          .map(
                              fixture ->
                                  new SettingsStatus.Fixture(
                                      fixture.match(),
                                      formatTime(fixture.startMs()),
                                      formatTime(fixture.endMs())))
                          .toList()));
            });
  }

  private @Nullable Long findRetentionMs() {
    return shards.getStatistics().stream()
        .map(ShardStatistics::retentionMs)
        .min(Long::compare)
        .orElse(null);
  }

  private static double parseCeiling(ApiRequest request) {
    double ceiling =
        Units.parseRate(requireField("ceiling", request.parseJsonBody(CeilingBody.class).ceiling()))
            .perSecond();
    if (ceiling < 1 || ceiling > MAX_CEILING) {
      throw new ApiException(
          400, "field \"ceiling\" must be between 1/s and " + new Rate(MAX_CEILING));
    }
    return ceiling;
  }

  private static Duration parseRetention(ApiRequest request) {
    Duration retention =
        Units.parseDuration(
            requireField("retention", request.parseJsonBody(RetentionBody.class).retention()));
    if (retention.compareTo(StorageConfig.MIN_RETENTION) < 0) {
      throw new ApiException(400, "field \"retention\" must be at least 1s");
    }
    return retention;
  }

  private static List<RuntimeSettings.Fixture> parseSchedule(ApiRequest request) {
    return FixtureSchedule.parse(new String(request.getBody(), StandardCharsets.UTF_8))
        .fixtures()
        .stream()
        .map(
            fixture ->
                new RuntimeSettings.Fixture(
                    fixture.match(), fixture.getStartMs(), fixture.getEndMs()))
        .toList();
  }

  private RuntimeSettings.Pin parsePin(ApiRequest request) {
    PinBody body = request.parseJsonBody(PinBody.class);
    int workerCount = requireField("workers", body.workers());
    int maxWorkers = config.autoscaler().maxWorkers();
    if (workerCount < 1 || workerCount > maxWorkers) {
      throw new ApiException(
          400,
          "field \"workers\" must be between 1 and autoscaler.max_workers ("
              + maxWorkers
              + "), found "
              + workerCount);
    }
    Duration duration = Units.parseDuration(requireField("duration", body.duration()));
    if (duration.toSeconds() < 1 || duration.compareTo(MAX_PIN_DURATION) > 0) {
      throw new ApiException(400, "field \"duration\" must be between 1s and 24h");
    }
    return new RuntimeSettings.Pin(workerCount, System.currentTimeMillis() + duration.toMillis());
  }

  private static String formatTime(long timeMs) {
    return Instant.ofEpochSecond(timeMs / 1000).toString();
  }

  private static <T> T requireField(String name, @Nullable T value) {
    if (value == null) {
      throw new ApiException(400, "field \"" + name + "\" is required");
    }
    return value;
  }
}
