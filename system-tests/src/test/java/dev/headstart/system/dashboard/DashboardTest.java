package dev.headstart.system.dashboard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.cli.credentials.CredentialsGenerator;
import dev.headstart.cli.local.ProcessSignals;
import dev.headstart.client.HeadstartClient;
import dev.headstart.client.Message;
import dev.headstart.client.Producer;
import dev.headstart.client.Role;
import dev.headstart.core.Json;
import dev.headstart.core.security.Credentials;
import dev.headstart.system.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;

/** The dashboard of a secured cluster, in a real browser. */
@EnabledIf(
    value = "dev.headstart.system.dashboard.Browser#isInstalled",
    disabledReason = "chromium or chromedriver is not on PATH (Debian: chromium, chromium-driver)")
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
    cluster =
        TestCluster.start(
            "dashboard",
            TestCluster.createPacedConfig()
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
    browser.waitForText("#signal-match", match);
    browser.waitForText("#events", match + " red card " + player);
    browser.waitForText("#decisions", "launch 4");
    browser.waitForText("#workers strong", "4");
    browser.waitForText("#refused", "ceiling 3,800/s");
    browser.waitForText("#load-chart", "3.8K");
    browser.waitForText("#brokers", "broker 2 healthy");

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

  private static void signIn() throws Exception {
    submitToken(credentials.readToken("consume"));
    browser.waitForText("#connection", "Live");
  }

  private static void submitToken(String token) throws Exception {
    browser.waitForText("#sign-in", "requires a token");
    browser.findElement("#token").sendKeys(token, Keys.ENTER);
  }
}
