package dev.headstart.system.fault;

import com.fasterxml.jackson.databind.JsonNode;
import dev.headstart.cli.client.ClientOptions;
import dev.headstart.client.ClientConfig;
import dev.headstart.core.Json;
import dev.headstart.core.security.Credentials;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.config.TlsConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.io.entity.EntityUtils;
import org.apache.hc.core5.io.CloseMode;
import org.jspecify.annotations.Nullable;

/**
 * HTTP access to the brokers without automatic retries, and the choice of a broker. Thread-safe.
 */
final class BrokerPool implements AutoCloseable {
  static final int NO_BROKER = -1;

  /** The silence after which docs/http-api.md tells a client to use another broker. */
  private static final long FAILOVER_TIMEOUT_MS = 600;

  private static final long HANDSHAKE_TIMEOUT_MS = 3000;
  private static final long LINE_TIMEOUT_MS = 3000;
  private static final long READINESS_TTL_MS = 350;
  private static final int MAX_CONNECTION_COUNT = 1024;

  private final List<URI> urls;
  private final RunClock clock;
  private final AtomicLongArray readyUntilMs;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Map<RecordedTenant, Map<String, String>> headersByTenant =
      new EnumMap<>(RecordedTenant.class);
  private final CloseableHttpClient client;

  interface LineHandler {
    void handleLine(byte[] line) throws IOException, InterruptedException;
  }

  /** A {@code status} of 0 means that no complete answer arrived. */
  record Response(int status, boolean hasRetryAfter, JsonNode body) {}

  /** A streamed response. Closing it closes the connection without reading the rest. */
  record ResponseStream(int status, InputStream body, Runnable cancellation)
      implements AutoCloseable {
    @Override
    public void close() {
      cancellation.run();
    }
  }

  BrokerPool(List<URI> urls, RunClock clock) {
    this(RecorderOptions.createDefault(urls), clock);
  }

  BrokerPool(RecorderOptions options, RunClock clock) {
    urls = options.urls();
    this.clock = clock;
    readyUntilMs = new AtomicLongArray(urls.size());
    PoolingHttpClientConnectionManagerBuilder connections =
        PoolingHttpClientConnectionManagerBuilder.create()
            .setMaxConnTotal(MAX_CONNECTION_COUNT)
            .setMaxConnPerRoute(MAX_CONNECTION_COUNT)
            .setDefaultTlsConfig(
                TlsConfig.custom()
                    .setHandshakeTimeout(HANDSHAKE_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                    .build())
            .setDefaultConnectionConfig(
                ConnectionConfig.custom()
                    .setConnectTimeout(FAILOVER_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                    .build());
    options
        .credentialsDirectory()
        .ifPresent(
            directory -> {
              Credentials operator = new Credentials(directory.resolve("admin"));
              connections.setTlsSocketStrategy(
                  new DefaultClientTlsStrategy(
                      ClientOptions.addCredentials(ClientConfig.of(urls), operator).sslContext()));
              addToken(RecordedTenant.DEFAULT, operator);
              for (RecordedTenant tenant :
                  options.hasTenantTokens() ? RecordedTenant.CONFINED : List.<RecordedTenant>of()) {
                addToken(tenant, new Credentials(directory.resolve("admin-" + tenant.getName())));
              }
            });
    client =
        HttpClients.custom()
            .disableAutomaticRetries()
            .disableContentCompression()
            .setConnectionManager(connections.build())
            .build();
  }

  /** Returns the headers that authorize {@code tenant}. Requests use the operator's by default. */
  Map<String, String> getHeaders(RecordedTenant tenant) {
    return headersByTenant.getOrDefault(tenant, Map.of());
  }

  /** Doubles with every third consecutive failure, so that an overloaded machine makes progress. */
  static long getTimeoutMs(int failureCount) {
    return FAILOVER_TIMEOUT_MS << Math.min(3, failureCount / 3);
  }

  int getBrokerCount() {
    return urls.size();
  }

  void setReady(int broker, boolean ready) {
    readyUntilMs.set(broker, ready ? clock.getNowMs() + READINESS_TTL_MS : 0);
  }

  /**
   * Returns the first broker in rotation from {@code start} that recently passed /readyz, if any.
   */
  int chooseBroker(int start) {
    return IntStream.range(start, start + urls.size())
        .map(index -> index % urls.size())
        .filter(broker -> readyUntilMs.get(broker) > clock.getNowMs())
        .findFirst()
        .orElse(start % urls.size());
  }

  Response sendRequest(
      int broker, String method, String path, byte @Nullable [] body, long timeoutMs) {
    return sendRequest(broker, method, path, getHeaders(RecordedTenant.DEFAULT), body, timeoutMs);
  }

  Response sendRequest(
      int broker,
      String method,
      String path,
      Map<String, String> headers,
      byte @Nullable [] body,
      long timeoutMs) {
    HttpUriRequestBase request = new HttpUriRequestBase(method, urls.get(broker).resolve(path));
    headers.forEach(request::setHeader);
    if (body != null) {
      request.setEntity(new ByteArrayEntity(body, ContentType.APPLICATION_JSON));
    }
    Future<Boolean> timeout = timer.schedule(request::cancel, timeoutMs, TimeUnit.MILLISECONDS);
    try {
      return client.execute(
          request,
          response ->
              new Response(
                  response.getCode(),
                  response.containsHeader("Retry-After"),
                  Json.MAPPER.readTree(EntityUtils.toByteArray(response.getEntity()))));
    } catch (IOException | IllegalStateException e) {
      // HttpClient throws IllegalStateException if the cancellation precedes the connect.
      return new Response(0, false, Json.MAPPER.missingNode());
    } finally {
      timeout.cancel(false);
    }
  }

  /** Returns the end offsets in shard order, or an empty list if {@code broker} does not answer. */
  List<Long> fetchEndOffsets(int broker) {
    HttpUriRequestBase request =
        createGet(
            broker,
            RecordedTenant.DEFAULT,
            "/v1/scores?from=latest&follow=false",
            FAILOVER_TIMEOUT_MS / 3);
    try {
      return client.execute(
          request,
          response -> {
            Header header = response.getFirstHeader("Headstart-End-Offsets");
            return header == null
                ? List.of()
                : Arrays.stream(header.getValue().split(",", -1))
                    .map(entry -> Long.valueOf(entry.substring(entry.indexOf(':') + 1)))
                    .toList();
          });
    } catch (IOException | IllegalStateException e) {
      return List.of();
    }
  }

  ResponseStream openStream(int broker, String path, long readTimeoutMs) throws IOException {
    return openStream(broker, RecordedTenant.DEFAULT, path, readTimeoutMs);
  }

  /**
   * Passes each complete, non-empty line of a 200 to {@code handler}. Returns the status, or 0 if
   * the response was cut short.
   */
  int readLines(int broker, RecordedTenant tenant, String path, LineHandler handler)
      throws InterruptedException {
    try (ResponseStream stream = openStream(broker, tenant, path, LINE_TIMEOUT_MS)) {
      InputStream input = new BufferedInputStream(stream.body());
      ByteArrayOutputStream line = new ByteArrayOutputStream();
      for (int value; stream.status() == 200 && (value = input.read()) >= 0; ) {
        if (value != '\n') {
          line.write(value);
        } else if (line.size() > 0) {
          handler.handleLine(line.toByteArray());
          line.reset();
        }
      }
      return stream.status();
    } catch (IOException e) {
      return 0;
    }
  }

  private ResponseStream openStream(
      int broker, RecordedTenant tenant, String path, long readTimeoutMs) throws IOException {
    HttpUriRequestBase request = createGet(broker, tenant, path, readTimeoutMs);
    ClassicHttpResponse response = client.executeOpen(null, request, null);
    return new ResponseStream(
        response.getCode(), response.getEntity().getContent(), request::cancel);
  }

  private void addToken(RecordedTenant tenant, Credentials credentials) {
    headersByTenant.put(
        tenant, Map.of("Authorization", "Bearer " + credentials.readToken("admin")));
  }

  private HttpUriRequestBase createGet(
      int broker, RecordedTenant tenant, String path, long readTimeoutMs) {
    HttpUriRequestBase request = new HttpUriRequestBase("GET", urls.get(broker).resolve(path));
    getHeaders(tenant).forEach(request::setHeader);
    request.setConfig(
        RequestConfig.custom().setResponseTimeout(readTimeoutMs, TimeUnit.MILLISECONDS).build());
    return request;
  }

  @Override
  public void close() {
    timer.shutdownNow();
    client.close(CloseMode.IMMEDIATE);
  }
}
