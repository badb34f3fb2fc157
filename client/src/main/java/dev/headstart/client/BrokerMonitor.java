package dev.headstart.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the broker list current, and returns a suspected broker to use once its {@code /readyz}
 * answers 200, so that no batch is spent on finding out. Each task and each probe has its own
 * thread, so a silent broker delays no other.
 */
final class BrokerMonitor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BrokerMonitor.class);
  private static final Duration DISCOVERY_TIMEOUT = Duration.ofSeconds(5);
  private static final long DISCOVERY_INTERVAL_MS = 10_000;
  private static final long PROBE_INTERVAL_MS = 50;
  private static final long READINESS_INTERVAL_MS = 500;
  private static final int TASK_COUNT = 3;
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("(?i)(localhost|127\\.[0-9.]+|\\[::1])(:[0-9]*)?");

  private final HttpTransport transport;
  private final ScheduledExecutorService executor =
      Executors.newScheduledThreadPool(
          TASK_COUNT, task -> HttpTransport.createDaemon("headstart-monitor", task));
  private final ExecutorService probes =
      Executors.newCachedThreadPool(task -> HttpTransport.createDaemon("headstart-probe", task));

  BrokerMonitor(HttpTransport transport) {
    this.transport = transport;
  }

  /** Reads the broker list once, and then starts the periodic work. */
  void start() throws IOException {
    if (transport.config.discovery()) {
      discoverBrokers();
      scheduleTask(this::refreshBrokers, DISCOVERY_INTERVAL_MS);
      scheduleTask(this::findLaggingBrokers, READINESS_INTERVAL_MS);
    }
    scheduleTask(this::probeSuspectedBrokers, PROBE_INTERVAL_MS);
  }

  private void scheduleTask(Runnable task, long intervalMs) {
    HttpTransport.scheduleTask(executor, task, intervalMs);
  }

  private void discoverBrokers() throws IOException {
    ClientConfig config = transport.config;
    Request request =
        config.tokens().keySet().equals(Set.of(Role.PRODUCE))
            ? Request.ofGet(Role.PRODUCE, "/v1/brokers")
            : Request.ofGet(Role.CONSUME, "/v1/status");
    Response response = requestFromAnyBroker(request);
    List<URI> urls = new ArrayList<>();
    Set<URI> zoneUrls = new HashSet<>();
    for (JsonNode broker : response.getField("brokers")) {
      try {
        URI url = ClientConfig.normalizeUrl(URI.create(broker.path("url").asText()));
        urls.add(url);
        if (config.zone() != null && config.zone().equals(broker.path("zone").textValue())) {
          zoneUrls.add(url);
        }
      } catch (IllegalArgumentException e) {
        LOG.warn("Ignoring a listed broker: {}", e.getMessage());
      }
    }
    urls.removeIf(url -> config.urls().stream().noneMatch(seed -> isUsableFrom(seed, url)));
    if (!urls.isEmpty()) {
      transport.endpoints.setMembers(urls, zoneUrls);
    }
  }

  /** Returns the first answer that a retry cannot change, or throws after 5 seconds. */
  Response requestFromAnyBroker(Request request) throws IOException {
    ClientConfig config = transport.config;
    Duration timeout = Collections.min(List.of(DISCOVERY_TIMEOUT, config.retryTimeout()));
    // The first request of a JVM also loads the HTTP and TLS classes.
    return new Failover(transport, Affinity.createRandom(), timeout)
        .sendRequest(request, config.attemptTimeout().multipliedBy(2), () -> {});
  }

  /** A listed URL must not drop TLS, and a remote cluster's loopback address is not ours. */
  private static boolean isUsableFrom(URI seed, URI listed) {
    return seed.getScheme().equals(listed.getScheme()) && (isLoopback(seed) || !isLoopback(listed));
  }

  private static boolean isLoopback(URI url) {
    return LOOPBACK_HOST.matcher(url.getRawAuthority()).matches();
  }

  private void refreshBrokers() {
    try {
      discoverBrokers();
    } catch (IOException e) {
      LOG.debug("Keeping the current broker list: {}", e.getMessage());
    }
  }

  /** Marks the brokers that are not ready while another one is. */
  private void findLaggingBrokers() {
    List<Endpoint> endpoints = transport.endpoints.listEndpoints();
    List<Endpoint> ready =
        endpoints.stream()
            .filter(
                endpoint ->
                    !endpoint.hasFailed()
                        && !endpoint.isRateLimited(System.nanoTime())
                        && isReady(endpoint))
            .toList();
    endpoints.forEach(
        endpoint -> endpoint.setLagging(!ready.isEmpty() && !ready.contains(endpoint)));
  }

  private boolean isReady(Endpoint endpoint) {
    try {
      return transport
          .sendRequest(
              endpoint, Request.ofGet(Role.CONSUME, "/readyz"), transport.config.attemptTimeout())
          .isSuccess();
    } catch (IOException e) {
      LOG.debug("The probe of {} failed: {}", endpoint.getUrl(), e.getMessage());
      endpoint.recordFailure(System.nanoTime());
      return false;
    }
  }

  private void probeSuspectedBrokers() {
    for (Endpoint endpoint : transport.endpoints.listEndpoints()) {
      if (endpoint.claimProbe(System.nanoTime())) {
        probes.execute(() -> endpoint.completeProbe(isReady(endpoint)));
      }
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
    probes.shutdownNow();
  }
}
