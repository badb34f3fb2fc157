package dev.headstart.system.dashboard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.cli.credentials.CredentialsGenerator;
import dev.headstart.cli.local.ProcessSignals;
import dev.headstart.client.BatchSender;
import dev.headstart.client.HeadstartClient;
import dev.headstart.client.Message;
import dev.headstart.client.Producer;
import dev.headstart.client.Role;
import dev.headstart.core.Json;
import dev.headstart.core.security.Credentials;
import dev.headstart.system.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;

/** The dashboard of a secured cluster, in a real browser. */
@Tag("long")
class DashboardTest {
  @TempDir static Path directory;
  @AutoClose static Browser browser;
  @AutoClose static TestCluster cluster;
  private static Credentials credentials;

  @BeforeAll
  static void startBrowserAndCluster() throws Exception {
    browser = Browser.start();
    CredentialsGenerator generator = new CredentialsGenerator(directory);
    generator.generateCredentials(List.of("127.0.0.1"));
    credentials = generator.getCredentials("broker");
    generator.addToken("consume", "sky", "sky", List.of());
    cluster =
        TestCluster.start(
            "dashboard",
            TestCluster.createPacedConfig()
                .with("tenants", "{sky: {match_prefix: sky-, ceiling: 700/s}}")
                .with("security.credentials_directory", credentials.directory().toString()));
  }

  @BeforeEach
  void openPageWithoutToken() {
    browser.driver().get(cluster.getUrl(0).toString());
    browser.driver().executeScript("sessionStorage.clear()");
    browser.driver().navigate().refresh();
  }

  /** A script error or a violation of the Content-Security-Policy fails the test. */
  @AfterEach
  void checkConsole() {
    assertThat(browser.readConsole())
        .allMatch(
            line ->
                line.matches(
                    "(?s).*(/v1/.* Failed to load resource|GET v1/.* returned|Failed to fetch|TimeoutError|AbortError|DOMException).*"));
  }

  @Test
  void requiresConsumeToken() throws Exception {
    submitToken("0123456789abcdef");
    browser.waitForText("#sign-in-error", "does not know that token");
    submitToken(credentials.readToken("produce"));
    browser.waitForText("#sign-in-error", "use the consume token");
    assertThat(browser.findElement("main").isDisplayed()).isFalse();

    signIn();
    browser.driver().navigate().refresh();
    browser.waitForText("#connection", "Live");
    assertThat(browser.driver().getCurrentUrl()).isEqualTo(cluster.getUrl(0) + "/");

    browser.findElement("#sign-out").click();
    browser.waitForText("#connection", "Signed out");
  }

  @Test
  void showsAllTenantsToTheOperatorAndOnlyItselfToATenant() throws Exception {
    signIn();
    browser.waitForText("#tenants", "700/s");
    browser.findElement("#sign-out").click();
    browser.waitForText("#connection", "Signed out");

    submitToken(new Credentials(directory.resolve("consume-sky")).readToken("consume"));

    browser.waitForText("#summary", "tenant sky");
    browser.waitForText("#refused", "ceiling 700/s");
    assertThat(Stream.of("#tenants", "#workers", "#cost", "#decisions"))
        .noneMatch(selector -> browser.findElement(selector).isDisplayed());
  }

  @Test
  void showsClusterStateAndRendersMarkupAsText() throws Exception {
    String match = "<b>a/b?#%</b>";
    String player = "<img src=x>";
    signIn();
    try (HeadstartClient client = cluster.connectClient();
        Producer producer = client.createProducer()) {
      client.requestJson(
          Role.PRODUCE,
          "POST",
          "/v1/events",
          Json.encode(Map.of("match", match, "event", "red_card", "player", player)),
          Duration.ofSeconds(6));
      TestCluster.waitUntil(
          "the player is listed",
          () -> {
            producer.sendMessage(Message.of(match, player, "what a goal")).join();
            return browser.findElement("#players").getText().contains(player);
          });
    }
    browser.waitForText("#matches", match);
    browser.waitForText("#match", match);
    browser.waitForText("#events", match + " red card " + player);
    browser.waitForText("#decisions", "launch 4");
    browser.waitForText("#workers strong", "4");
    browser.waitForText("#refused", "ceiling 3,800/s");
    browser.waitForText("#load-chart", "3.8K");
    browser.waitForText("#brokers", "broker 2 healthy");
    browser.driver().findElements(By.cssSelector("#match option")).stream()
        .filter(option -> option.getText().equals(match))
        .findAny()
        .orElseThrow()
        .click();
    browser.waitForText("#sentiment-chart", player);
    browser
        .driver()
        .executeCdpCommand(
            "Emulation.setDeviceMetricsOverride",
            Map.of("width", 390, "height", 800, "deviceScaleFactor", 1, "mobile", false));
    try {
      TestCluster.waitUntil(
          "the page fits 390 px",
          () ->
              (Boolean)
                  browser
                      .driver()
                      .executeScript("return document.documentElement.scrollWidth <= 390"));
    } finally {
      browser.driver().executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
    }

    assertThat(browser.driver().findElements(By.cssSelector("main img, bdi *"))).isEmpty();
    assertThat(
            (List<?>)
                browser
                    .driver()
                    .executeScript(
                        "return performance.getEntriesByType('resource').map(entry => entry.name)"))
        .isNotEmpty()
        .allMatch(url -> url.toString().startsWith(cluster.getUrl(0) + "/"));
  }

  @Test
  void showsAMissedDeadlineAndTheRefusalsReasonWhileWorkersAreFrozen() throws Exception {
    signIn();
    // The agent is frozen too, or it would replace the workers.
    ProcessHandle agent = cluster.getNodes().getAgent().getProcess().toHandle();
    List<ProcessHandle> processes = Stream.concat(Stream.of(agent), agent.descendants()).toList();
    try (HeadstartClient client = cluster.connectClient()) {
      sendSignal(processes, "STOP");
      byte[] lines = "{\"match\": \"m1\", \"text\": \"goal\"}\n".repeat(100).getBytes(UTF_8);
      BatchSender sender = client.createBatchSender("frozen");
      Set<String> expectedTexts = new HashSet<>(Set.of("Deadline missed", "too few workers"));
      TestCluster.waitUntil(
          "the tiles have shown " + expectedTexts,
          () -> {
            sender.sendBatch(lines, lines.length, BatchSender.RefusalPolicy.ABANDON);
            expectedTexts.removeIf(browser.findElement(".tiles").getText()::contains);
            return expectedTexts.isEmpty();
          });
    } finally {
      sendSignal(processes, "CONT");
    }
  }

  @Test
  void blocksHtmlAssignment() {
    browser
        .driver()
        .executeScript("try { document.createElement('p').innerHTML = 'x'; } catch (error) {}");
    assertThat(browser.readConsole()).anyMatch(line -> line.contains("TrustedHTML"));
  }

  @Test
  void marksFiguresStaleWhileBrokerIsFrozen() throws Exception {
    signIn();
    ProcessSignals.sendSignal(cluster.getBroker(0), "STOP");
    try {
      browser.waitForText("#stale", "This broker is not answering. The figures below are from");
      assertThat(browser.driver().getTitle()).isEqualTo("Headstart: stale");
    } finally {
      ProcessSignals.sendSignal(cluster.getBroker(0), "CONT");
    }
    browser.waitForText("#connection", "Live");
  }

  @Test
  void marksFiguresStaleWithoutController() throws Exception {
    signIn();
    cluster.getBroker(1).kill();
    cluster.getBroker(2).kill();
    try {
      browser.waitForText("#stale", "no figures from a controller");
      browser.waitForText("#brokers", "broker 1 unreachable");
      browser.waitForText("#warnings", "Broker 2 is unreachable");
      browser.waitForText("#verdict", "NOT READY");
    } finally {
      cluster.startStoppedNodes();
    }
    browser.waitForText("#connection", "Live");
  }

  private static void sendSignal(List<ProcessHandle> processes, String signal) throws Exception {
    for (ProcessHandle process : processes.stream().filter(ProcessHandle::isAlive).toList()) {
      ProcessSignals.sendSignal(process, signal);
    }
  }

  private static void signIn() throws Exception {
    submitToken(credentials.readToken("consume"));
    browser.waitForText("#connection", "Live");
  }

  private static void submitToken(String token) throws Exception {
    browser.waitForText("#sign-in", "requires a token");
    browser.findElement("#token").sendKeys(token, Keys.ENTER);
  }
}
