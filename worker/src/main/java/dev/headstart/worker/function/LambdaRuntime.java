package dev.headstart.worker.function;

import dev.headstart.core.Json;
import dev.headstart.core.io.CorruptDataException;
import dev.headstart.core.task.LambdaPayloads;
import dev.headstart.scorer.ScorerUnavailableException;
import dev.headstart.worker.process.FunctionScorer;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.util.Map;

/**
 * Serves a {@link FunctionScorer} as a custom runtime of AWS Lambda. Lambda has authenticated each
 * call before the runtime API hands it over.
 */
final class LambdaRuntime {
  private final FunctionScorer scorer;
  private final String baseUrl;

  /** {@code runtimeApi} is a host and a port. */
  LambdaRuntime(FunctionScorer scorer, String runtimeApi) {
    this.scorer = scorer;
    baseUrl = "http://" + runtimeApi + "/2018-06-01/runtime/invocation/";
  }

  /** Waits for the next invocation, and answers it. */
  void handleNextInvocation() throws IOException, InterruptedException {
    HttpURLConnection next = openConnection("next");
    byte[] event;
    try (InputStream body = next.getInputStream()) {
      event = body.readAllBytes();
    }
    String requestId = next.getHeaderField("Lambda-Runtime-Aws-Request-Id");
    try {
      byte[] response = scorer.handleCall(LambdaPayloads.decodePayload(event));
      postJson(requestId + "/response", LambdaPayloads.encodePayload(response));
    } catch (CorruptDataException | ScorerUnavailableException e) {
      postJson(
          requestId + "/error",
          Json.encode(
              Map.of(
                  "errorType", e.getClass().getSimpleName(),
                  "errorMessage", String.valueOf(e.getMessage()))));
    }
  }

  private void postJson(String path, byte[] json) throws IOException {
    HttpURLConnection post = openConnection(path);
    post.setRequestProperty("Content-Type", "application/json");
    post.setDoOutput(true);
    try (OutputStream body = post.getOutputStream()) {
      body.write(json);
    }
    // Reading the whole answer keeps the connection for the next invocation.
    try (InputStream answer = post.getInputStream()) {
      answer.readAllBytes();
    }
  }

  private HttpURLConnection openConnection(String path) throws IOException {
    return (HttpURLConnection) URI.create(baseUrl + path).toURL().openConnection(Proxy.NO_PROXY);
  }
}
