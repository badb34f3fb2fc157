package dev.headstart.system.dashboard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.cli.credentials.CredentialsGenerator;
import dev.headstart.cli.local.NodeProcess;
import dev.headstart.client.ClientConfig;
import dev.headstart.client.HeadstartClient;
import dev.headstart.client.Message;
import dev.headstart.client.Producer;
import dev.headstart.core.control.RisingTerm;
import dev.headstart.core.security.Credentials;
import dev.headstart.system.TestCluster;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;

/** A text alert's terms on a secured cluster: who can read them, and where they never appear. */
@Tag("long")
class TopicsTest {
  private static final String MATCH = "sky-final";
  private static final String TERM = "offside";

  @TempDir Path directory;
  @AutoClose Browser browser;
  @AutoClose TestCluster cluster;
  private final Random random = new Random(1);
  private CredentialsGenerator generator;
  private HttpClient http;

  @Test
  void onlyReadersOfTheMatchsTextsSeeItsTerms() throws Exception {
    startCluster();
    try (HeadstartClient client = cluster.connectClient();
        Producer producer = client.createProducer()) {
      for (int batch = 0; batch < 150; batch++) {
        sendTexts(producer, "");
      }
      browser.driver().get(cluster.getUrl(1).toString());
      browser.waitForText("#sign-in", "requires a token");
      browser.findElement("#token").sendKeys(readToken("consume"), Keys.ENTER);
      Set<String> panels = new HashSet<>(Set.of("#topics", "#matches", "#decisions"));
      TestCluster.waitUntil(
          "the term is in " + panels,
          () -> {
            sendTexts(producer, " <img src=x> OFFSIDE!");
            panels.removeIf(panel -> browser.findElement(panel).getText().contains(TERM));
            return panels.isEmpty();
          });
      assertThat(browser.driver().findElements(By.cssSelector("main img, bdi *"))).isEmpty();
      assertThat(client.fetchTopics(MATCH)).extracting(RisingTerm::term).contains(TERM);
      assertThat(client.fetchTopics("a/b?")).isEmpty();

      String topics = "/v1/matches/" + MATCH + "/topics";
      for (int brokerId = 0; brokerId < 3; brokerId++) {
        for (String target : List.of(topics, "/v1/status", "/v1/status/matches")) {
          sendTexts(producer, " <img src=x> OFFSIDE!");
          assertThat(sendGet(brokerId, "consume-sky", target).body()).contains(TERM);
        }
      }
      for (String token : List.of("produce", "series-all", "metrics-all", "consume-rival")) {
        assertThat(sendGet(0, token, topics).statusCode()).as(token).isEqualTo(403);
        for (String target : List.of("/v1/status", "/v1/status/matches", "/v1/decisions")) {
          assertThat(sendGet(0, token, target).body()).as(token + target).doesNotContain(TERM);
        }
      }
    }

    TestCluster.waitUntil(
        "the history has the decision",
        () -> sendGet(0, "admin", "/v1/history/notes").body().contains("alert on " + MATCH));
    for (String target : List.of("/v1/history", "/v1/history/notes", "/v1/report", "/metrics")) {
      HttpResponse<String> response = sendGet(0, "admin", target);
      assertThat(response.statusCode()).as(target).isEqualTo(200);
      assertThat(response.body()).as(target).doesNotContainIgnoringCase(TERM);
    }
    for (NodeProcess node : cluster.getNodes().getNodes()) {
      assertThat(Files.readString(node.getLogFile())).doesNotContainIgnoringCase(TERM);
    }
  }

  private void startCluster() throws Exception {
    browser = Browser.start();
    generator = new CredentialsGenerator(directory);
    generator.generateCredentials(List.of("127.0.0.1"));
    generator.addToken("consume", "sky", "sky", List.of());
    generator.addToken("consume", "rival", "rival", List.of());
    generator.addToken("series", "all", null, List.of("*"));
    generator.addToken("metrics", "all", null, List.of());
    Credentials broker = generator.getCredentials("broker");
    byte[] authority = Files.readAllBytes(broker.getAuthorityCertificate());
    http = HttpClient.newBuilder().sslContext(ClientConfig.createSslContext(authority)).build();
    cluster =
        TestCluster.start(
            "topics",
            TestCluster.createPacedConfig()
                .with("autoscaler.min_workers", "1")
                // An alert resumes workers only if a resume is too slow for the burst itself.
                .with("autoscaler.resume", "10s")
                .with("autoscaler.cold_start", "60s")
                .with("tenants", "{sky: {match_prefix: sky-}, rival: {match_prefix: rival-}}")
                .with("security.credentials_directory", broker.directory().toString()));
  }

  /** Saves 20 texts, a third of them with {@code suffix}, and pauses for 100 ms. */
  private void sendTexts(Producer producer, String suffix) throws Exception {
    CompletableFuture<?>[] saves = new CompletableFuture<?>[20];
    for (int index = 0; index < saves.length; index++) {
      String text = "w" + random.nextInt(200) + " w" + random.nextInt(200);
      saves[index] =
          producer.sendMessage(Message.of(MATCH, "p1", index % 3 == 0 ? text + suffix : text));
    }
    CompletableFuture.allOf(saves).join();
    Thread.sleep(100);
  }

  private String readToken(String name) {
    return new Credentials(directory.resolve(name)).readToken(name.replaceAll("-.*", ""));
  }

  private HttpResponse<String> sendGet(int brokerId, String token, String target) throws Exception {
    return http.send(
        HttpRequest.newBuilder(cluster.getUrl(brokerId).resolve(target))
            .header("Authorization", "Bearer " + readToken(token))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
