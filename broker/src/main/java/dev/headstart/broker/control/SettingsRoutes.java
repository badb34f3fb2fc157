package dev.headstart.broker.control;

import dev.headstart.autoscaler.RuntimeSettings;
import dev.headstart.broker.control.state.ControlEntry;
import dev.headstart.broker.http.AccessRole;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.http.HttpRouter;
import dev.headstart.broker.http.RouteHandler;
import dev.headstart.broker.shard.ShardService;
import dev.headstart.broker.shard.ShardStatistics;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.Rate;
import dev.headstart.core.control.SettingsStatus;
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
        request -> setCeiling(SettingsParser.parseCeiling(request)),
        request -> setCeiling(null));
    addSetting(
        router,
        "retention",
        request -> setRetention(Optional.of(SettingsParser.parseRetention(request))),
        request -> setRetention(Optional.empty()));
    addSetting(
        router,
        "schedule",
        request -> setSchedule(SettingsParser.parseSchedule(request)),
        request -> setSchedule(List.of()));
    addSetting(
        router,
        "pin",
        request -> setPin(SettingsParser.parsePin(request, config.autoscaler().maxWorkers())),
        request -> setPin(null));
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

  private static String formatTime(long timeMs) {
    return Instant.ofEpochSecond(timeMs / 1000).toString();
  }
}
