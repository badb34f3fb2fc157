package dev.headstart.system.dashboard;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.headstart.broker.dashboard.DashboardRoutes;
import dev.headstart.core.io.Resources;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves the dashboard's files and a test's responses. An event stream gets only keep-alives. */
final class PageServer implements AutoCloseable {
  private static final Map<String, String> MEDIA_TYPES =
      Map.of("html", "text/html", "js", "text/javascript", "css", "text/css");

  /**
   * By decoded path, to which {@code ?after} or {@code ?alerts_only} is appended if the query has
   * that parameter.
   */
  final Map<String, String> bodiesByPath = new ConcurrentHashMap<>();

  /** What a proxy answers in place of the API. */
  record ProxyAnswer(int status, String mediaType, String body) {}

  volatile @Nullable ProxyAnswer proxyAnswer;

  final List<String> reportQueries = new CopyOnWriteArrayList<>();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final HttpServer server;

  PageServer() throws IOException {
    bodiesByPath.put("/index.html", Resources.readText(DashboardRoutes.class, "index.html"));
    for (String name :
        List.of(
            "main.js",
            "api.js",
            "charts.js",
            "format.js",
            "panels.js",
            "dashboard.css",
            "uPlot.min.css",
            "uPlot.iife.min.js")) {
      String directory = name.startsWith("uPlot") ? Resources.UPLOT_DIRECTORY : "";
      bodiesByPath.put(
          "/assets/" + name, Resources.readText(DashboardRoutes.class, directory + name));
    }
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(executor);
    server.createContext("/", this::handleRequest);
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  @Override
  public void close() {
    server.stop(0);
    executor.shutdownNow();
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    String query = String.valueOf(exchange.getRequestURI().getQuery());
    if (path.equals("/v1/report")) {
      reportQueries.add(query);
    }
    String body =
        bodiesByPath.get(
            path
                + Stream.of("after", "alerts_only")
                    .filter(name -> query.contains(name + "="))
                    .map(name -> "?" + name)
                    .findFirst()
                    .orElse(""));
    ProxyAnswer answer = proxyAnswer;
    try (exchange) {
      if (answer != null && path.startsWith("/v1/")) {
        exchange.getResponseHeaders().set("Content-Type", answer.mediaType());
        exchange.getResponseHeaders().set("Retry-After", "1");
        exchange.sendResponseHeaders(answer.status(), 0);
        exchange.getResponseBody().write(answer.body().getBytes(UTF_8));
      } else if (path.endsWith("/series") && !query.contains("follow=false")) {
        sendKeepAlives(exchange);
      } else if (body == null) {
        exchange.sendResponseHeaders(404, -1);
      } else {
        String extension = path.substring(path.lastIndexOf('.') + 1);
        exchange
            .getResponseHeaders()
            .set("Content-Type", MEDIA_TYPES.getOrDefault(extension, "application/json"));
        exchange.sendResponseHeaders(200, 0);
        exchange.getResponseBody().write(body.getBytes(UTF_8));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static void sendKeepAlives(HttpExchange exchange)
      throws IOException, InterruptedException {
    exchange.getResponseHeaders().set("Content-Type", "application/x-ndjson");
    exchange.sendResponseHeaders(200, 0);
    while (true) {
      exchange.getResponseBody().write("\n".getBytes(UTF_8));
      exchange.getResponseBody().flush();
      Thread.sleep(500);
    }
  }
}
