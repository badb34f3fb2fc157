package dev.headstart.broker.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.HeadstartConfig;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import java.util.zip.GZIPOutputStream;

/** A real {@link HttpServer} on a free loopback port, with a client. */
public final class TestServer implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  public final HttpRouter router = new HttpRouter();
  public final MeterRegistry meters = new SimpleMeterRegistry();
  private final HttpClient client = HttpClient.newHttpClient();
  final HttpServer server;

  public TestServer(HeadstartConfig config) {
    server = HttpServer.start(config, 0, router, meters);
  }

  public HttpResponse<String> sendGet(String path, String... headers) throws Exception {
    return client.send(buildRequest(path, headers).build(), BodyHandlers.ofString());
  }

  public HttpResponse<InputStream> openStream(String path, String... headers) throws Exception {
    return client.send(buildRequest(path, headers).build(), BodyHandlers.ofInputStream());
  }

  public HttpResponse<String> sendPut(String path, byte[] body, String... headers)
      throws Exception {
    return client.send(
        buildRequest(path, headers).PUT(BodyPublishers.ofByteArray(body)).build(),
        BodyHandlers.ofString());
  }

  public HttpResponse<String> sendPost(String path, String body) throws Exception {
    return client.send(
        buildRequest(path).POST(BodyPublishers.ofString(body)).build(), BodyHandlers.ofString());
  }

  public HttpResponse<String> sendPost(String path, byte[] body, String... headers)
      throws Exception {
    return client.send(
        buildRequest(path, headers).POST(BodyPublishers.ofByteArray(body)).build(),
        BodyHandlers.ofString());
  }

  public URI getUrl() {
    return URI.create("http://127.0.0.1:" + server.getPort());
  }

  public RawConnection openConnection() throws IOException {
    return new RawConnection(server.getPort());
  }

  public void waitForGauge(String name, int expected) throws InterruptedException {
    waitUntil(() -> meters.get(name).gauge().value() == expected);
  }

  public static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    long startNs = System.nanoTime();
    while (!condition.getAsBoolean()) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNs))
          .as("time waited")
          .isLessThan(TIMEOUT);
      Thread.sleep(5);
    }
  }

  /**
   * Repeats {@code request} until it gets 200. Every other answer must be a refusal at the budget.
   */
  public static void waitForSuccess(Callable<HttpResponse<String>> request, int refusalStatus)
      throws Exception {
    long startNs = System.nanoTime();
    for (HttpResponse<String> response = request.call();
        response.statusCode() != 200;
        response = request.call()) {
      assertThat(response.statusCode()).isEqualTo(refusalStatus);
      assertThat(response.body()).contains("limits.max_in_flight_size");
      assertThat(Duration.ofNanos(System.nanoTime() - startNs)).isLessThan(TIMEOUT);
      Thread.sleep(50);
    }
  }

  public static byte[] compressGzip(byte[] bytes) throws IOException {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (GZIPOutputStream output = new GZIPOutputStream(compressed)) {
      output.write(bytes);
    }
    return compressed.toByteArray();
  }

  @Override
  public void close() {
    server.close();
  }

  private HttpRequest.Builder buildRequest(String path, String... headers) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(getUrl() + path)).timeout(TIMEOUT);
    return headers.length == 0 ? request : request.headers(headers);
  }
}
