package dev.headstart.worker.provision;

import com.fasterxml.jackson.databind.JsonNode;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.Json;
import dev.headstart.core.io.UserFiles;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * JSON requests to one Kubernetes API server, with a service account's token. It has no default
 * address and reads no environment variable. Thread-safe.
 */
public final class KubernetesApi {
  private final URI url;
  private final Path tokenFile;
  private final Duration timeout;
  private final HttpClient client;

  /** {@code accountDirectory} holds {@code ca.crt} and {@code token}. */
  public KubernetesApi(URI url, Path accountDirectory, Duration timeout) throws IOException {
    this.url = url;
    this.timeout = timeout;
    tokenFile = accountDirectory.resolve("token");
    Path authorityFile = accountDirectory.resolve("ca.crt");
    SslContextBuilder tls = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
    try {
      tls.trustManager(new ByteArrayInputStream(UserFiles.readBytes(authorityFile)));
    } catch (IllegalArgumentException e) {
      throw new InvalidInputException("cannot read a certificate from " + authorityFile, e);
    }
    // HTTP/2 would fail the requests beyond the server's limit of concurrent streams.
    client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(((JdkSslContext) tls.build()).context())
            .connectTimeout(timeout)
            .build();
  }

  /**
   * Returns the response's body. The future fails with an {@link IOException} unless the status is
   * 2xx or one of {@code acceptedStatuses}. A PATCH is a strategic merge patch.
   */
  public CompletableFuture<JsonNode> sendRequest(
      String method, String target, @Nullable Object body, int... acceptedStatuses)
      throws IOException {
    HttpRequest request =
        HttpRequest.newBuilder(url.resolve(target))
            .method(
                method,
                body == null
                    ? HttpRequest.BodyPublishers.noBody()
                    : HttpRequest.BodyPublishers.ofByteArray(Json.encode(body)))
            // The kubelet replaces the token before it expires.
            .header("Authorization", "Bearer " + Files.readString(tokenFile).strip())
            .header(
                "Content-Type",
                method.equals("PATCH")
                    ? "application/strategic-merge-patch+json"
                    : "application/json")
            .timeout(timeout)
            .build();
    return client
        .sendAsync(request, HttpResponse.BodyHandlers.ofString())
        .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
        .thenCompose(response -> parseResponse(response, acceptedStatuses));
  }

  private static CompletableFuture<JsonNode> parseResponse(
      HttpResponse<String> response, int[] acceptedStatuses) {
    int status = response.statusCode();
    String summary =
        response.request().method() + " " + response.uri().getPath() + " returned " + status;
    try {
      if (status == 429) {
        throw new ThrottledException(summary);
      }
      JsonNode body = Json.MAPPER.readTree(response.body());
      if (status / 100 != 2 && Arrays.stream(acceptedStatuses).noneMatch(code -> code == status)) {
        throw new IOException(summary + ": " + body.path("message").asText());
      }
      return CompletableFuture.completedFuture(body);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }
}
