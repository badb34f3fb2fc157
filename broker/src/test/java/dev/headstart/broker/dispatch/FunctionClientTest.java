package dev.headstart.broker.dispatch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.task.FunctionRequest;
import dev.headstart.core.task.FunctionResponse;
import dev.headstart.core.task.TextBatch;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The client against a server on loopback. */
class FunctionClientTest {
  private static final HeadstartConfig HTTP =
      HeadstartConfig.DEFAULTS.with("functions.kind", "http");

  @TempDir Path directory;
  private final List<String> receivedHeaders = new CopyOnWriteArrayList<>();

  @Test
  void sendsTheSecretAndTheToken() throws Exception {
    HeadstartConfig config =
        HTTP.with(
                "functions.secret_file",
                Files.writeString(directory.resolve("s"), "secret\n").toString())
            .with(
                "functions.token_file",
                Files.writeString(directory.resolve("t"), "token").toString());

    String outcome =
        callServer(config, 200, new FunctionResponse(7, true, "m", new float[0]).encode());

    assertThat(outcome).isEqualTo("instance 7");
    assertThat(receivedHeaders).containsExactly("secret", "Bearer token");
  }

  @Test
  void reportsARefusalAsUnbilledText() throws Exception {
    assertThat(callServer(HTTP, 429, "too\r\nmany".getBytes(UTF_8)))
        .isEqualTo("unbilled: status 429: too many");
  }

  @Test
  void redactsCredentialsThatAnErrorResponseRepeats() throws Exception {
    String token = "t0k3n".repeat(100);
    HeadstartConfig config =
        HTTP.with(
                "functions.secret_file",
                Files.writeString(directory.resolve("s"), "0123456789abcdef").toString())
            .with(
                "functions.token_file",
                Files.writeString(directory.resolve("t"), token).toString());

    String outcome =
        callServer(config, 403, ("secret=0123456789abcdef, token=" + token).getBytes(UTF_8));

    assertThat(outcome).isEqualTo("unbilled: status 403: secret=[redacted], token=[redacted]");
  }

  @Test
  void failsACallWithAForeignOrHugeBody() throws Exception {
    assertThat(callServer(HTTP, 200, "<html>".getBytes(UTF_8)))
        .startsWith("billed:")
        .contains("version");
    assertThat(callServer(HTTP, 200, new byte[2 << 20])).startsWith("billed:").contains("exceeds");
  }

  /** Only the settings are checked: no client is created. */
  @ParameterizedTest
  @CsvSource({
    "'', functions.target is required",
    "score, must be a URL",
    "http://score.invalid, must use https",
    "https://score.invalid, functions.secret_file is required"
  })
  void rejectsSettingsThatCannotReachAFunctionSafely(String target, String message) {
    assertThatThrownBy(() -> FunctionClient.createEndpoint(HTTP.with("functions.target", target)))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(message);
  }

  private String callServer(HeadstartConfig config, int status, byte[] body) throws Exception {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          receivedHeaders.add(
              String.valueOf(exchange.getRequestHeaders().getFirst("Headstart-Secret")));
          receivedHeaders.add(
              String.valueOf(exchange.getRequestHeaders().getFirst("Authorization")));
          exchange.sendResponseHeaders(status, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    CompletableFuture<String> outcome = new CompletableFuture<>();
    String target = "http://127.0.0.1:" + server.getAddress().getPort();
    try (FunctionClient client =
        new FunctionClient(
            FunctionClient.createEndpoint(config.with("functions.target", target)),
            new FunctionClient.ResultListener() {
              @Override
              public void onResponse(long callId, FunctionResponse response, long durationMs) {
                outcome.complete("instance " + response.instanceId());
              }

              @Override
              public void onFailure(long callId, String error, long billedMs) {
                outcome.complete((billedMs > 0 ? "billed: " : "unbilled: ") + error);
              }
            })) {
      client.sendCall(1, new FunctionRequest(0, new TextBatch.Builder().build()));
      return outcome.get(60, TimeUnit.SECONDS);
    } finally {
      server.stop(0);
    }
  }
}
