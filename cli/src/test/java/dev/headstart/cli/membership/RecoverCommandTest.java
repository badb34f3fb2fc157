package dev.headstart.cli.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.headstart.cli.Main;
import dev.headstart.core.Json;
import dev.headstart.core.membership.ClusterLayout;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecoverCommandTest {
  @Test
  void givesUpNoBrokerThatOnlyAStartingBrokerHasNotHeardFrom() throws IOException {
    AtomicInteger viewCount = new AtomicInteger();
    AtomicReference<JsonNode> request = new AtomicReference<>();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/v1/admin/cluster",
        exchange -> sendJson(exchange, createLayout(viewCount.getAndIncrement() == 0 ? 0 : 2)));
    server.createContext(
        "/v1/admin/recover",
        exchange -> {
          request.set(Json.MAPPER.readTree(exchange.getRequestBody()));
          sendJson(exchange, Map.of("groups", List.of()));
        });
    server.start();
    try {
      String url = "--url=http://127.0.0.1:" + server.getAddress().getPort();
      assertThat(
              Main.createCommandLine()
                  .execute(
                      "recover",
                      "--accept-data-loss",
                      "--accept-empty-groups=shard-1,control",
                      "--no-discovery",
                      url))
          .isZero();
    } finally {
      server.stop(0);
    }

    assertThat(request.get().path("lost_broker_ids")).hasToString("[2]");
    assertThat(request.get().path("accept_empty_groups")).hasToString("[\"shard-1\",\"control\"]");
  }

  private static ClusterLayout createLayout(int reachableCount) {
    return new ClusterLayout(
        IntStream.range(0, 3)
            .mapToObj(
                id ->
                    new ClusterLayout.BrokerView(
                        id,
                        "127.0.0.1",
                        1,
                        null,
                        false,
                        id < reachableCount,
                        0,
                        true,
                        null,
                        List.of(),
                        null,
                        null))
            .toList(),
        List.of());
  }

  private static void sendJson(HttpExchange exchange, Object value) throws IOException {
    byte[] body = Json.MAPPER.writeValueAsBytes(value);
    try (exchange) {
      exchange.getResponseHeaders().set("Content-Type", "application/json");
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
