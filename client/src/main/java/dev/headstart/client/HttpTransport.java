package dev.headstart.client;

import dev.headstart.core.message.ChunkBodies;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.ManagedHttpClientConnectionFactory;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.util.TimeValue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connection pool, and the timer that enforces the attempts' timeouts. Thread-safe. */
final class HttpTransport implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HttpTransport.class);
  private static final long CHECK_INTERVAL_MS = 20;
  private static final long MAX_CHECK_GAP_NS = TimeUnit.MILLISECONDS.toNanos(5 * CHECK_INTERVAL_MS);
  private static final int MAX_CONNECTIONS = 4096;

  final ClientConfig config;
  final MissingRangeLog missingRangeLog = new MissingRangeLog();
  final EndpointSet endpoints;
  final FormatNegotiator formats;
  volatile boolean allowsShadow;
  volatile boolean hasReachedBroker;

  /** Brokers before 0.5 do not send the header, and a proxy may remove it. */
  private volatile boolean hasSeenBrokerHeader;

  final AtomicLong failedAttemptCount = new AtomicLong();
  private final AtomicLong smoothedWriteNs = new AtomicLong();
  private long lastCheckNs = System.nanoTime();
  private long totalPauseNs;
  private final CloseableHttpClient http;
  private final Set<Attempt> attempts = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(task -> createDaemon("headstart-timeouts", task));

  HttpTransport(ClientConfig config) {
    this.config = config;
    endpoints = new EndpointSet(config.urls());
    formats = new FormatNegotiator(config.compression());
    var pool =
        PoolingHttpClientConnectionManagerBuilder.create()
            .setConnectionFactory(
                ManagedHttpClientConnectionFactory.builder()
                    .responseParserFactory(unused -> new StrictResponseParser())
                    .build())
            .setMaxConnTotal(MAX_CONNECTIONS)
            .setMaxConnPerRoute(MAX_CONNECTIONS)
            .setDefaultConnectionConfig(
                ConnectionConfig.custom()
                    .setValidateAfterInactivity(TimeValue.ofMilliseconds(500))
                    .build());
    if (config.sslContext() != null) {
      pool.setTlsSocketStrategy(new DefaultClientTlsStrategy(config.sslContext()));
    }
    http =
        HttpClients.custom()
            .setConnectionManager(pool.build())
            .setDefaultRequestConfig(
                RequestConfig.custom()
                    .setProtocolUpgradeEnabled(false)
                    .setAuthenticationEnabled(false)
                    .build())
            .disableAutomaticRetries()
            .disableRedirectHandling()
            .disableCookieManagement()
            .disableContentCompression()
            .build();
    scheduleTask(timer, () -> checkTimeouts(System.nanoTime()), CHECK_INTERVAL_MS);
  }

  /** Repeats {@code task}, also after a run that throws, which would cancel it in the executor. */
  static void scheduleTask(ScheduledExecutorService executor, Runnable task, long intervalMs) {
    Runnable guarded =
        () -> {
          try {
            try {
              task.run();
            } catch (RuntimeException e) {
              LOG.debug("A periodic task failed", e);
            }
          } catch (Error e) {
            // Logging could throw again while the application has exhausted the heap.
          }
        };
    var unused =
        executor.scheduleWithFixedDelay(guarded, intervalMs, intervalMs, TimeUnit.MILLISECONDS);
  }

  static Thread createDaemon(String name, Runnable task) {
    Thread thread = new Thread(task, name);
    thread.setDaemon(true);
    return thread;
  }

  /** Makes one attempt and reads its whole response. */
  Response sendRequest(Endpoint endpoint, Request request, Duration timeout) throws IOException {
    return sendRequest(endpoint, request, timeout, /* excludesUploadTime= */ false);
  }

  Response sendRequest(
      Endpoint endpoint, Request request, Duration timeout, boolean excludesUploadTime)
      throws IOException {
    try (Attempt attempt = createAttempt(endpoint, request, timeout)) {
      if (excludesUploadTime) {
        attempt.excludeUploadTime();
      }
      long startNs = System.nanoTime();
      startAttempt(attempt);
      Response response = attempt.readResponse();
      if (response.isSuccess() && request.method().equals("PUT")) {
        long nowNs = System.nanoTime();
        endpoint.recordWrite(nowNs);
        formats.recordOffer(attempt.findHeader(ChunkBodies.OFFER_HEADER));
        smoothedWriteNs.updateAndGet(previousNs -> (previousNs + nowNs - startNs) / 2);
      }
      return response;
    }
  }

  /** Returns an attempt whose timeout is running. The caller must close it. */
  Attempt createAttempt(Endpoint endpoint, Request request, Duration timeout) {
    Attempt attempt = new Attempt(endpoint, request, config, timeout, attempts::remove);
    attempts.add(attempt);
    return attempt;
  }

  /** Sends the attempt's request and returns the response's status. */
  int startAttempt(Attempt attempt) throws IOException {
    int status = attempt.sendRequest(http);
    if (attempt.findHeader("Headstart-Broker") != null) {
      hasSeenBrokerHeader = true;
      attempt.setOrigin(Response.Origin.BROKER);
    } else if (hasSeenBrokerHeader) {
      attempt.setOrigin(Response.Origin.PROXY);
    }
    return status;
  }

  /**
   * Returns the attempt timeout, or twice the recent acknowledgement time if that is longer.
   * Otherwise every batch to a slow cluster would time out several times before it succeeds.
   */
  Duration getBatchTimeout() {
    return Duration.ofNanos(Math.max(config.attemptTimeout().toNanos(), 2 * smoothedWriteNs.get()));
  }

  boolean isClosed() {
    return timer.isShutdown();
  }

  /**
   * A long gap between two calls is a pause of this process. Counting it would fail every request
   * and make every broker a suspect.
   */
  void checkTimeouts(long nowNs) {
    long pauseNs = recordCheck(nowNs);
    if (pauseNs > 0) {
      attempts.forEach(attempt -> attempt.discountPause(pauseNs, nowNs));
    }
    attempts.forEach(attempt -> attempt.checkTimeout(nowNs, endpoints));
  }

  /** Returns {@link System#nanoTime} without the pauses of this process. */
  synchronized long getRunningTimeNs() {
    long nowNs = System.nanoTime();
    return nowNs - totalPauseNs - measurePauseNs(nowNs);
  }

  private synchronized long recordCheck(long nowNs) {
    long pauseNs = measurePauseNs(nowNs);
    totalPauseNs += pauseNs;
    lastCheckNs = nowNs;
    return pauseNs;
  }

  private long measurePauseNs(long nowNs) {
    return Math.max(0, nowNs - lastCheckNs - MAX_CHECK_GAP_NS);
  }

  @Override
  public void close() {
    timer.shutdownNow();
    attempts.forEach(Attempt::close);
    http.close(CloseMode.IMMEDIATE);
  }
}
