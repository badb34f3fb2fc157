package dev.headstart.system.dashboard;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.headstart.cli.credentials.CredentialsGenerator;
import dev.headstart.client.ClientConfig;
import dev.headstart.client.HeadstartClient;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.system.TestCluster;
import dev.headstart.system.series.BackgroundProducer;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs examples/on-air in a browser, from another origin than that of a secured cluster. */
@Tag("long")
class OnAirGraphicTest {
  @TempDir Path directory;

  @Test
  void continuesThroughBrokerFailuresAndNewCertificatesUntilItsTokenIsRevoked() throws Exception {
    CredentialsGenerator generator = new CredentialsGenerator(directory);
    generator.generateCredentials(List.of("127.0.0.1"));
    HttpServer pages = serveExample();
    String origin = "http://127.0.0.1:" + pages.getAddress().getPort();
    HeadstartConfig config =
        TestCluster.createPacedConfig()
            .with(
                "security.credentials_directory",
                generator.getCredentials("broker").directory().toString())
            .with("security.allowed_origins", "[\"" + origin + "\"]");
    try (Browser browser = Browser.start();
        TestCluster cluster = TestCluster.start("on-air", config);
        HeadstartClient client = cluster.connectClient();
        BackgroundProducer unused = new BackgroundProducer(client)) {
      Path tokenFile = generator.addToken("series", "studio", null, List.of("m1"));
      String token = generator.getCredentials("series-studio").readToken("series");
      browser
          .driver()
          .get(
              origin
                  + "/index.html#match=m1&token="
                  + token
                  + "&brokers="
                  + cluster.getNodes().getUrls().stream()
                      .map(URI::toString)
                      .collect(Collectors.joining(",")));
      browser.waitForText("#detail", "messages");
      // The graphic may use another broker, and a 401 would close a plain EventSource permanently.
      String seriesUrl = cluster.getUrl(0) + "/v1/matches/m1/series?access_token=" + token;
      waitForScript(browser, "fetch('" + seriesUrl + "&follow=false').then(reply => reply.ok)");
      browser
          .driver()
          .executeScript(
              """
          window.plainStarts = [];
          window.plainSource = new EventSource(arguments[0]);
          plainSource.onmessage = event => plainStarts.push(JSON.parse(event.data).start_ms);""",
              seriesUrl);

      BigInteger serialNumber = fetchSerialNumber(cluster, generator);
      generator.generateCredentials(List.of("127.0.0.1"));
      TestCluster.waitUntil(
          "broker 0 has the new certificate",
          () -> !fetchSerialNumber(cluster, generator).equals(serialNumber));
      for (int brokerId = 0; brokerId < 3; brokerId++) {
        cluster.getBroker(brokerId).kill();
        waitForScript(browser, "rows.at(-1).start_ms > " + System.currentTimeMillis());
        cluster.startStoppedNodes();
      }
      waitForScript(browser, "plainStarts.at(-1) > " + System.currentTimeMillis());
      assertThat(
              browser
                  .driver()
                  .executeScript(
                      """
          const endMs = Math.min(plainStarts.at(-1), rows.at(-1).start_ms);
          const select = starts => starts.filter(ms => ms >= rows[0].start_ms && ms <= endMs).join();
          return select(plainStarts) === select(rows.map(row => row.start_ms));"""))
          .as("the graphic and a plain EventSource got the same rows")
          .isEqualTo(true);
      assertThat(browser.readText("#shares b")).matches("\\d+%");

      Files.delete(tokenFile);
      waitForScript(browser, "plainSource.readyState === EventSource.CLOSED");
    } finally {
      pages.stop(0);
    }
  }

  private static void waitForScript(Browser browser, String condition) throws Exception {
    TestCluster.waitUntil(
        condition, () -> (Boolean) browser.driver().executeScript("return " + condition));
  }

  private static BigInteger fetchSerialNumber(TestCluster cluster, CredentialsGenerator generator)
      throws Exception {
    SSLContext context =
        ClientConfig.createSslContext(
            Files.readAllBytes(generator.getCredentials("consume").getAuthorityCertificate()));
    try (SSLSocket socket =
        (SSLSocket)
            context.getSocketFactory().createSocket("127.0.0.1", cluster.getUrl(0).getPort())) {
      X509Certificate certificate = (X509Certificate) socket.getSession().getPeerCertificates()[0];
      assertThat(certificate.getExtendedKeyUsage()).as("serverAuth").contains("1.3.6.1.5.5.7.3.1");
      return certificate.getSerialNumber();
    }
  }

  private static HttpServer serveExample() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    for (String name : List.of("index.html", "on-air.js")) {
      byte[] content = Files.readAllBytes(Path.of("..", "examples", "on-air", name));
      server.createContext(
          "/" + name,
          exchange -> {
            exchange
                .getResponseHeaders()
                .set("Content-Type", name.endsWith(".js") ? "text/javascript" : "text/html");
            exchange.sendResponseHeaders(200, content.length);
            exchange.getResponseBody().write(content);
            exchange.close();
          });
    }
    server.start();
    return server;
  }
}
