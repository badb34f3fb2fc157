package dev.headstart.broker.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.autoscaler.RuntimeSettings;
import dev.headstart.broker.control.state.ControlEntry;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.TenantSettings;
import dev.headstart.core.config.Tenants;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * This broker's copy of the tenants. After a restart, the stored copy applies until the first
 * update from a controller. Thread-safe.
 */
final class TenantTracker {
  private static final long PUBLICATION_TIMEOUT_MS = 2000;
  private static final long PUBLICATION_POLL_MS = 20;

  private final TenantSettings configured;
  private final CachedValueFile<TenantSettings> file;
  private final ControlClient client;
  private final LongSupplier clusterTimeMs;
  private final Consumer<Tenants> changeListener;
  private final AtomicBoolean isRecording = new AtomicBoolean();
  private volatile TenantSettings settings;

  /** {@code changeListener} gets the first tenants, and those of each change. */
  TenantTracker(
      HeadstartConfig config,
      ControlClient client,
      LongSupplier clusterTimeMs,
      Executor diskExecutor,
      Consumer<Tenants> changeListener)
      throws IOException {
    this.changeListener = changeListener;
    this.client = client;
    this.clusterTimeMs = clusterTimeMs;
    configured = TenantSettings.ofConfigured(Tenants.of(config.tenants()));
    file =
        new CachedValueFile<>(
            config.node().dataDirectory().resolve("tenants"),
            TenantSettings.class,
            configured,
            diskExecutor);
    settings = file.getValue();
    changeListener.accept(settings.current());
  }

  /** Returns the same instance until the settings change. */
  TenantSettings getSettings() {
    return settings;
  }

  /** Returns the settings in force if the control state has {@code stored}. */
  TenantSettings resolveSettings(@Nullable TenantSettings stored) {
    return Objects.requireNonNullElse(stored, configured);
  }

  /** Accepts the controller's value. */
  synchronized void acceptUpdate(@Nullable TenantSettings stored) {
    TenantSettings next = resolveSettings(stored);
    file.setValue(next);
    if (!next.equals(settings)) {
      changeListener.accept(next.current());
      settings = next;
    }
  }

  /**
   * Creates the request that sets {@code override}, or restores the configured section if it is
   * null.
   */
  ControlEntry.SetTenants createRequest(RuntimeSettings current, @Nullable Tenants override) {
    return new ControlEntry.SetTenants(
        ControlClient.createRequestId(),
        resolveSettings(current.tenants())
            .replaceSection(
                Objects.requireNonNullElse(override, configured.current()),
                override != null,
                clusterTimeMs.getAsLong()));
  }

  /**
   * Completes when the controller has sent {@code stored} to the brokers, so that a client's next
   * request finds it in force, or after a timeout.
   */
  CompletableFuture<?> awaitPublication(@Nullable TenantSettings stored) {
    return pollSettings(resolveSettings(stored), PUBLICATION_TIMEOUT_MS / PUBLICATION_POLL_MS);
  }

  private CompletableFuture<Boolean> pollSettings(
      TenantSettings expected, long remainingPollCount) {
    // The delay after the local update gives the other brokers time to apply theirs.
    boolean isLast = remainingPollCount == 0 || expected.equals(settings);
    return completedFuture(true)
        .thenComposeAsync(
            unused ->
                isLast ? completedFuture(true) : pollSettings(expected, remainingPollCount - 1),
            CompletableFuture.delayedExecutor(PUBLICATION_POLL_MS, TimeUnit.MILLISECONDS));
  }

  /**
   * On the controller's broker, replicates the configured section if the control state has another.
   */
  void recordConfiguredSection(RuntimeSettings current) {
    TenantSettings stored = Objects.requireNonNullElse(current.tenants(), TenantSettings.NONE);
    if (stored.overridden()
        || stored.current().equals(configured.current())
        || !isRecording.compareAndSet(false, true)) {
      return;
    }
    // The first section applies from the cluster's start, which precedes the first controller.
    var unused =
        client
            .appendDerivedRequest(
                latest ->
                    new ControlEntry.RecordTenants(
                        ControlClient.createRequestId(),
                        resolveSettings(latest.tenants())
                            .replaceSection(
                                configured.current(), false, clusterTimeMs.getAsLong())))
            .whenComplete((request, failure) -> isRecording.set(false));
  }
}
