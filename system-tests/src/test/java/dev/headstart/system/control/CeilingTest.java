package dev.headstart.system.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.system.TestCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Offers twice the ceiling to real brokers, open loop, with one producer id per batch. */
@Tag("long")
class CeilingTest {
  private static final int CEILING = 2000;
  private static final int BATCH_SIZE = 100;
  private static final int BATCH_COUNT = 800;
  private static final long BATCH_INTERVAL_NS = 1_000_000_000L * BATCH_SIZE / (2 * CEILING);
  private static final String BODY =
      "{\"match\": \"m1\", \"text\": \"what a goal\"}\n".repeat(BATCH_SIZE);

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void ceilingIsClusterWide(int ingressBrokerCount) throws Exception {
    HeadstartConfig config =
        TestCluster.createPacedConfig().with("admission.ceiling", CEILING + "/s");
    try (TestCluster cluster = TestCluster.start("ceiling", config)) {
      HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
      List<CompletableFuture<HttpResponse<String>>> requests = new ArrayList<>();
      long startNs = System.nanoTime();
      for (int index = 0; index < BATCH_COUNT; index++) {
        TimeUnit.NANOSECONDS.sleep(startNs + index * BATCH_INTERVAL_NS - System.nanoTime());
        URI url =
            cluster
                .getUrl(index % ingressBrokerCount)
                .resolve("/v1/producers/p" + index + "/batches/1");
        requests.add(
            client.sendAsync(
                HttpRequest.newBuilder(url)
                    .timeout(TestCluster.TIMEOUT)
                    .PUT(HttpRequest.BodyPublishers.ofString(BODY))
                    .build(),
                HttpResponse.BodyHandlers.ofString()));
      }
      List<HttpResponse<String>> responses =
          requests.stream().map(CompletableFuture::join).toList();
      double allowedSeconds =
          (System.nanoTime() - startNs + config.admission().burstAllowance().toNanos()) / 1e9;

      double admittedCount =
          (double) BATCH_SIZE
              * responses.stream().filter(response -> response.statusCode() == 200).count();
      System.out.println(
          ingressBrokerCount
              + " brokers admitted "
              + admittedCount
              + " of "
              + BATCH_COUNT * BATCH_SIZE);
      assertThat(admittedCount)
          .isBetween(0.95 * BATCH_COUNT * BATCH_SIZE / 2, 1.1 * CEILING * allowedSeconds);
      assertThat(responses)
          .filteredOn(response -> response.statusCode() != 200)
          .isNotEmpty()
          .allSatisfy(
              response -> {
                assertThat(response.statusCode()).isEqualTo(429);
                assertThat(response.headers().firstValue("Retry-After")).isPresent();
              });
    }
  }
}
