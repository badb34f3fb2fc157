package dev.headstart.broker.dispatch;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.FunctionsConfig;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.task.FunctionEndpoint;
import dev.headstart.core.task.FunctionRequest;
import dev.headstart.core.task.FunctionResponse;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.ConnectException;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.ServiceLoader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLHandshakeException;

/** Sends function calls over HTTP, off the caller's thread. Thread-safe. */
final class FunctionClient implements FunctionCaller.Link, AutoCloseable {
  /** The two-minute rule: a start that has not answered by then is abandoned. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(110);

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_RESPONSE_BYTES = 1 << 20;
  private static final int MAX_ERROR_LENGTH = 200;
  private static final int THREAD_COUNT = 4;
  private static final List<String> CREDENTIAL_HEADERS =
      List.of(FunctionRequest.SECRET_HEADER, "Authorization", "X-Amz-Security-Token");

  /** Receives the end of each call, on one of the client's threads. */
  interface ResultListener {
    void onResponse(long callId, FunctionResponse response, long durationMs);

    /** {@code billedMs} is 0 if the provider did not run the call. */
    void onFailure(long callId, String error, long billedMs);
  }

  private final FunctionEndpoint endpoint;
  private final ResultListener listener;

  /** Its queue is bounded by the outstanding calls, and so by {@code functions.max_instances}. */
  private final ExecutorService executor =
      Executors.newFixedThreadPool(THREAD_COUNT, new DefaultThreadFactory("function-client", true));

  private final HttpClient client;

  FunctionClient(FunctionEndpoint endpoint, ResultListener listener) {
    this.endpoint = endpoint;
    this.listener = listener;
    // Over HTTP/2 all calls would share one connection, whose streams a provider limits to 100.
    client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(CONNECT_TIMEOUT)
            .executor(executor)
            .build();
  }

  /** Throws {@link InvalidInputException} if the settings cannot reach a function. */
  static FunctionEndpoint createEndpoint(HeadstartConfig config) {
    FunctionsConfig functions = config.functions();
    FunctionsConfig.Kind kind = functions.kind().orElseThrow();
    if (functions.target().isEmpty()) {
      throw new InvalidInputException(
          "functions.target is required, because functions.kind is set");
    }
    if (kind == FunctionsConfig.Kind.HTTP) {
      return new HttpFunctionEndpoint(functions, config.security());
    }
    for (FunctionEndpoint.Factory factory : ServiceLoader.load(FunctionEndpoint.Factory.class)) {
      if (factory.getKind() == kind) {
        return factory.createEndpoint(functions, config.security());
      }
    }
    throw new InvalidInputException("the class path has no module for functions.kind " + kind);
  }

  @Override
  public void sendCall(long callId, FunctionRequest request) {
    executor.execute(() -> sendRequest(callId, request));
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The listener receives every outcome.
  private void sendRequest(long callId, FunctionRequest request) {
    try {
      HttpRequest httpRequest = endpoint.createRequest(request.encode()).build();
      long startNs = System.nanoTime();
      // The provider's billing has ended when the headers arrive.
      AtomicLong headersNs = new AtomicLong();
      CompletableFuture<HttpResponse<byte[]>> exchange =
          client.sendAsync(
              httpRequest,
              info -> {
                headersNs.set(System.nanoTime());
                return new BoundedBody(MAX_RESPONSE_BYTES);
              });
      // The request's own timeout would not cover the body.
      exchange
          .copy()
          .orTimeout(CALL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
          .whenComplete(
              (response, failure) -> {
                long endNs = failure == null ? headersNs.get() : System.nanoTime();
                long durationMs = Math.round((endNs - startNs) / 1e6);
                if (failure == null) {
                  handleResponse(callId, response, durationMs);
                } else {
                  exchange.cancel(true);
                  handleFailure(callId, failure, durationMs);
                }
              });
    } catch (RuntimeException e) {
      listener.onFailure(callId, formatError(e.toString()), 0);
    }
  }

  private void handleResponse(long callId, HttpResponse<byte[]> response, long durationMs) {
    int status = response.statusCode();
    if (status != 200) {
      String body = new String(response.body(), UTF_8);
      listener.onFailure(
          callId,
          formatError(redactCredentials("status " + status + ": " + body, response.request())),
          status >= 500 ? Math.max(1, durationMs) : 0);
      return;
    }
    try {
      listener.onResponse(
          callId, FunctionResponse.decode(endpoint.extractPayload(response)), durationMs);
    } catch (IOException | RuntimeException e) {
      String error = redactCredentials(e.toString(), response.request());
      listener.onFailure(callId, formatError(error), Math.max(1, durationMs));
    }
  }

  private void handleFailure(long callId, Throwable failure, long durationMs) {
    Throwable cause =
        failure instanceof CompletionException && failure.getCause() != null
            ? failure.getCause()
            : failure;
    boolean neverSent =
        cause instanceof ConnectException
            || cause instanceof HttpConnectTimeoutException
            || cause instanceof SSLHandshakeException;
    listener.onFailure(
        callId, formatError(cause.toString()), neverSent ? 0 : Math.max(1, durationMs));
  }

  /** A gateway's error page may repeat the headers of {@code request}. */
  private static String redactCredentials(String error, HttpRequest request) {
    String redacted = error;
    for (String name : CREDENTIAL_HEADERS) {
      for (String value : request.headers().allValues(name)) {
        // The credential is the last word: an Authorization header begins with its scheme.
        redacted = redacted.replace(value.substring(value.lastIndexOf(' ') + 1), "[redacted]");
      }
    }
    return redacted;
  }

  /** The provider's text appears in logs and in the status. */
  private static String formatError(String error) {
    return error
        .substring(0, Math.min(error.length(), MAX_ERROR_LENGTH))
        .replaceAll("[^\\p{Print}]+", " ")
        .strip();
  }
}
