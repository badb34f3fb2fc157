package dev.headstart.broker.metrics;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.broker.history.TenantView;
import dev.headstart.broker.http.AccessRole;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.http.HttpRouter;
import dev.headstart.core.control.ClusterStatus;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * {@code GET /metrics} in the Prometheus text format. Some meters read files, so scrapes run on
 * their own thread, and concurrent requests share one scrape.
 */
public final class MetricsRoute implements AutoCloseable {
  private static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private final PrometheusMeterRegistry registry;
  private final Supplier<ClusterStatus> status;
  private final ClusterMeters clusterMeters;
  private final JvmGcMetrics gcMetrics = new JvmGcMetrics();
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("metrics", true));
  private @Nullable CompletableFuture<ApiResponse> scrape;

  private MetricsRoute(PrometheusMeterRegistry registry, Supplier<ClusterStatus> status) {
    this.registry = registry;
    this.status = status;
    clusterMeters = new ClusterMeters(registry, status.get());
    List.of(
            gcMetrics,
            new JvmMemoryMetrics(),
            new ProcessorMetrics(),
            new FileDescriptorMetrics(),
            new UptimeMetrics())
        .forEach(binder -> binder.bindTo(registry));
  }

  public static MetricsRoute start(
      HttpRouter router, PrometheusMeterRegistry registry, Supplier<ClusterStatus> status) {
    MetricsRoute route = new MetricsRoute(registry, status);
    router.addTenantRoute(
        "GET",
        "/metrics",
        AccessRole.METRICS,
        request ->
            request
                .findTenantScope()
                .map(
                    scope ->
                        route.scrapeTenant(new TenantView(scope, router.getTenants().current())))
                .orElseGet(route::requestScrape));
    return route;
  }

  @Override
  public void close() {
    executor.shutdownNow();
    gcMetrics.close();
  }

  private CompletableFuture<ApiResponse> scrapeTenant(TenantView view) {
    String text = TenantMetrics.formatMetrics(List.of(view.findOwnStatus(status.get().tenants())));
    return completedFuture(
        ApiResponse.ofBytes(200, CONTENT_TYPE, text.getBytes(StandardCharsets.UTF_8)));
  }

  private synchronized CompletableFuture<ApiResponse> requestScrape() {
    if (scrape == null || scrape.isDone()) {
      scrape =
          CompletableFuture.supplyAsync(
              () -> {
                ClusterStatus current = status.get();
                clusterMeters.setStatus(current);
                String text = registry.scrape() + TenantMetrics.formatMetrics(current.tenants());
                return ApiResponse.ofBytes(
                    200, CONTENT_TYPE, text.getBytes(StandardCharsets.UTF_8));
              },
              executor);
    }
    return scrape.copy();
  }
}
