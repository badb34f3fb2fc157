package dev.headstart.worker.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.headstart.core.io.CorruptDataException;
import dev.headstart.core.task.FunctionRequest;
import dev.headstart.scorer.ScorerUnavailableException;
import dev.headstart.worker.process.FunctionScorer;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Serves a {@link FunctionScorer} over HTTP, as Cloud Run and Knative expect. */
final class FunctionServer implements AutoCloseable {
  /** Calls are scored one at a time. Further threads keep a slow sender from blocking them. */
  private static final int THREAD_COUNT = 4;

  private static final int MAX_REQUEST_SECONDS = 30;

  private final FunctionScorer scorer;
  private final List<byte[]> secrets;
  private final ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);
  private final HttpServer server;

  /** Starts to listen, which tells the provider that the instance is ready. */
  FunctionServer(FunctionScorer scorer, FunctionSettings settings) throws IOException {
    this.scorer = scorer;
    secrets = settings.secrets().stream().map(secret -> secret.getBytes(UTF_8)).toList();
    // The server writes the headers and the body separately, which Nagle's algorithm would delay.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    System.setProperty("sun.net.httpserver.maxReqTime", Integer.toString(MAX_REQUEST_SECONDS));
    server = HttpServer.create(settings.address(), 0);
    server.createContext("/", this::handleExchange);
    server.setExecutor(executor);
    server.start();
  }

  int getPort() {
    return server.getAddress().getPort();
  }

  @Override
  public void close() {
    server.stop(0);
    executor.shutdownNow();
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      if (!isAuthenticated(exchange)) {
        sendError(
            exchange, 401, "the header " + FunctionRequest.SECRET_HEADER + " is missing or wrong");
        return;
      }
      if (!exchange.getRequestMethod().equals("POST")) {
        sendError(exchange, 405, "the method must be POST");
        return;
      }
      byte[] payload = exchange.getRequestBody().readNBytes(FunctionRequest.MAX_BYTES + 1);
      if (payload.length > FunctionRequest.MAX_BYTES) {
        sendError(exchange, 413, "the body exceeds " + FunctionRequest.MAX_BYTES + " bytes");
        return;
      }
      try {
        long startNs = System.nanoTime();
        byte[] response = scorer.handleCall(payload);
        exchange
            .getResponseHeaders()
            .set(
                "Server-Timing",
                "score;dur=" + TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNs) / 1000.0);
        sendResponse(exchange, 200, "application/octet-stream", response);
      } catch (CorruptDataException e) {
        sendError(exchange, 400, String.valueOf(e.getMessage()));
      } catch (ScorerUnavailableException | InterruptedException e) {
        sendError(exchange, 503, String.valueOf(e.getMessage()));
      }
    }
  }

  private boolean isAuthenticated(HttpExchange exchange) {
    String header = exchange.getRequestHeaders().getFirst(FunctionRequest.SECRET_HEADER);
    return secrets.isEmpty()
        || (header != null
            && secrets.stream()
                .anyMatch(secret -> MessageDigest.isEqual(header.getBytes(UTF_8), secret)));
  }

  private static void sendError(HttpExchange exchange, int status, String message)
      throws IOException {
    sendResponse(exchange, status, "text/plain; charset=utf-8", message.getBytes(UTF_8));
  }

  private static void sendResponse(HttpExchange exchange, int status, String type, byte[] body)
      throws IOException {
    exchange.getResponseHeaders().set("Content-Type", type);
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
  }
}
