package dev.headstart.broker.control;

import dev.headstart.autoscaler.RuntimeSettings;
import dev.headstart.broker.control.controller.CalibrationFormat;
import dev.headstart.broker.control.state.ControlEntry;
import dev.headstart.broker.http.AccessRole;
import dev.headstart.broker.http.ApiRequest;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.http.HttpRouter;
import dev.headstart.broker.shard.ShardService;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.Rate;
import dev.headstart.core.config.TenantConfig;
import dev.headstart.core.config.TenantScope;
import dev.headstart.core.config.Tenants;
import dev.headstart.core.control.SettingsStatus;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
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
  private final RetentionReconciler retention;
  private final TenantTracker tenants;

  SettingsRoutes(
      HeadstartConfig config,
      ControlClient client,
      ShardService shards,
      RetentionReconciler retention,
      TenantTracker tenants) {
    this.config = config;
    this.client = client;
    this.shards = shards;
    this.retention = retention;
    this.tenants = tenants;
  }

  void registerRoutes(HttpRouter router) {
    router.addTenantRoute(
        "GET",
        PATH,
        AccessRole.CONSUME,
        request ->
            client
                .readView(0)
                .thenApply(this::describeSettings)
                .thenApply(
                    all ->
                        ApiResponse.ofJson(
                            request
                                .findTenantScope()
                                .map(scope -> confineSettings(all, scope))
                                .orElse(all))));
    addSetting(
        router,
        "ceiling",
        request -> setCeiling(SettingsParser.parseCeiling(request)),
        request -> setCeiling(null));
    addSetting(
        router,
        "retention",
        request -> setRetention(SettingsParser.parseRetention(request)),
        request -> setRetention(Duration.ZERO));
    addSetting(
        router,
        "schedule",
        request -> setSchedule(SettingsParser.parseSchedule(request)),
        request -> setSchedule(List.of()));
    addSetting(
        router,
        "pin",
        request ->
            setPin(
                SettingsParser.parsePin(
                    request,
                    config.autoscaler().maxWorkers(),
                    shards.getHistory().getConfirmedTimeMs())),
        request -> setPin(null));
    addSetting(
        router,
        "calibration",
        request -> setCalibration(SettingsParser.parseCalibration(request, config)),
        request -> setCalibration(null));
    addSetting(
        router,
        "tenants",
        request -> setTenants(SettingsParser.parseTenants(request)),
        request -> setTenants(null));
    router.addRoute(
        "DELETE",
        PATH + "/learned",
        AccessRole.ADMIN,
        request ->
            commitChange(
                    new ControlEntry.ResetLearned(ControlClient.createRequestId()),
                    "Reset the learned values")
                .thenApply(this::formatSettings));
  }

  private void addSetting(
      HttpRouter router,
      String name,
      Function<ApiRequest, CompletableFuture<ControlView>> set,
      Function<ApiRequest, CompletableFuture<ControlView>> reset) {
    Map.of("PUT", set, "DELETE", reset)
        .forEach(
            (method, change) ->
                router.addRoute(
                    method,
                    PATH + "/" + name,
                    AccessRole.ADMIN,
                    request -> change.apply(request).thenApply(this::formatSettings)));
  }

  private CompletableFuture<ControlView> setCeiling(@Nullable Double ceiling) {
    return commitChange(
        new ControlEntry.SetCeiling(ControlClient.createRequestId(), ceiling),
        ceiling == null
            ? "Restored the configured ceiling"
            : "Set the ceiling to " + new Rate(ceiling));
  }

  private CompletableFuture<ControlView> setSchedule(List<RuntimeSettings.Fixture> fixtures) {
    return commitChange(
        new ControlEntry.SetSchedule(ControlClient.createRequestId(), fixtures),
        "Set a schedule of " + fixtures.size() + " fixtures");
  }

  private CompletableFuture<ControlView> setPin(RuntimeSettings.@Nullable Pin pin) {
    return commitChange(
        new ControlEntry.SetPin(ControlClient.createRequestId(), pin),
        pin == null
            ? "Removed the pin"
            : "Pinned " + pin.workerCount() + " hot workers until " + formatTime(pin.untilMs()));
  }

  private CompletableFuture<ControlView> setCalibration(@Nullable String yaml) {
    return commitChange(
        new ControlEntry.SetCalibration(ControlClient.createRequestId(), yaml),
        yaml == null ? "Removed the calibration" : "Applied a calibration");
  }

  private CompletableFuture<ControlView> setTenants(@Nullable Tenants override) {
    return client
        .appendDerivedRequest(settings -> tenants.createRequest(settings, override))
        .thenCompose(
            committed -> {
              LOG.info(
                  "{}",
                  override == null
                      ? "Restored the configured tenants"
                      : "Set " + override.getSection().size() + " tenants");
              return client.readView(0);
            })
        .thenCompose(
            view ->
                tenants.awaitPublication(view.settings().tenants()).thenApply(published -> view));
  }

  /** Also waits for the shards, so that none deletes by an earlier value after the 200. */
  private CompletableFuture<ControlView> setRetention(Duration override) {
    return commitChange(
            new ControlEntry.SetRetention(ControlClient.createRequestId(), override.toMillis()),
            override.isZero()
                ? "Restored the configured retention"
                : "Set the retention to " + override.toSeconds() + " s")
        .thenCompose(view -> shards.setRetention(view.retention()).thenApply(committed -> view));
  }

  private CompletableFuture<ControlView> commitChange(
      ControlEntry.Request change, String description) {
    return client
        .appendRequest(change)
        .thenCompose(
            committed -> {
              LOG.info("{}", description);
              return client.readView(0);
            });
  }

  private static SettingsStatus confineSettings(SettingsStatus all, TenantScope scope) {
    TenantConfig own = all.tenants().getSection().get(scope.getTenantName());
    return new SettingsStatus(
        Optional.ofNullable(own)
            .flatMap(TenantConfig::ceiling)
            .map(rate -> Math.min(rate.perSecond(), all.ceiling()))
            .orElse(all.ceiling()),
        all.retentionMs(),
        null,
        all.fixtures().stream().filter(fixture -> scope.includesMatch(fixture.match())).toList(),
        null,
        own == null ? Tenants.NONE : Tenants.of(Map.of(scope.getTenantName(), own)));
  }

  private ApiResponse formatSettings(ControlView view) {
    return ApiResponse.ofJson(describeSettings(view));
  }

  private SettingsStatus describeSettings(ControlView view) {
    RuntimeSettings settings = view.settings();
    RuntimeSettings.Pin pin = settings.pin();
    return new SettingsStatus(
        settings.resolveCeiling(config.admission()),
        retention.findRetentionMs(view.retention()).orElse(null),
        pin == null || pin.untilMs() <= shards.getHistory().getTimeMs()
            ? null
            : new SettingsStatus.Pin(pin.workerCount(), formatTime(pin.untilMs())),
        settings.fixtures().stream()
            .map(
                fixture ->
                    new SettingsStatus.Fixture(
                        fixture.match(),
                        formatTime(fixture.startMs()),
                        formatTime(fixture.endMs()),
                        fixture.expectedPeak() > 0 ? fixture.expectedPeak() : null))
            .toList(),
        CalibrationFormat.omitMachineValues(settings.calibration()),
        tenants.resolveSettings(settings.tenants()).current());
  }

  private static String formatTime(long timeMs) {
    return Instant.ofEpochSecond(timeMs / 1000).toString();
  }
}
