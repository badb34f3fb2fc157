package dev.headstart.system.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.control.ClusterStatus;
import dev.headstart.system.TestCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The status, metrics and ceiling of the last running broker of three. */
@Tag("long")
class LostMajorityTest {
  private final HttpClient client = HttpClient.newHttpClient();

  @Test
  void reportsTheOutageAndKeepsTheRunTimeCeilingThroughARestart() throws Exception {
    try (TestCluster cluster =
        TestCluster.start("lost-majority", TestCluster.createPacedConfig())) {
      URI url = cluster.getUrl(0);
      HttpRequest.Builder setCeiling =
          HttpRequest.newBuilder(url.resolve("/v1/settings/ceiling"))
              .PUT(HttpRequest.BodyPublishers.ofString("{\"ceiling\": 2000}"));
      TestCluster.waitUntil(
          "the ceiling is committed", () -> sendRequest(setCeiling).statusCode() == 200);
      TestCluster.waitUntil(
          "broker 0 has the ceiling",
          () -> fetchBody(url, "/metrics").contains("headstart_cluster_ceiling 2000.0"));

      cluster.getBroker(1).kill();
      cluster.getBroker(2).kill();
      ClusterStatus outage =
          cluster.waitForStatus(
              "no group has a leader",
              status ->
                  status.controller() == null
                      && status.shards().stream().allMatch(shard -> shard.leader() == null));
      String metrics = fetchBody(url, "/metrics");
      TestCluster.waitUntil(
          "the background write of the ceiling has ended",
          cluster.getBroker(0).getDataDirectory().resolve("ceiling-override").toFile()::exists);
      cluster.getBroker(0).kill();
      cluster.getBroker(0).start();
      ClusterStatus restarted = cluster.waitForStatus("broker 0 answers", status -> true);

      assertThat(outage.warnings()).anyMatch(text -> text.startsWith("Shard 0 has no leader"));
      assertThat(metrics.lines())
          .contains(
              "headstart_cluster_leaderless_shards 3.0",
              "headstart_cluster_message_rate{stage=\"scored\"} NaN",
              "headstart_cluster_workers{pool=\"hot\"} NaN",
              "headstart_cluster_cold_starts_total " + (double) outage.fleet().coldStarts());
      assertThat(restarted.ceiling()).isEqualTo(2000);
    }
  }

  private String fetchBody(URI url, String path) throws Exception {
    return sendRequest(HttpRequest.newBuilder(url.resolve(path))).body();
  }

  private HttpResponse<String> sendRequest(HttpRequest.Builder request) throws Exception {
    return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
