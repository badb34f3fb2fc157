package dev.headstart.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.headstart.cli.Main;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code produce} against a server that has the brokers' rule for sequences. */
@Timeout(90)
class ProduceCommandTest {
  private static final List<String> LINES =
      IntStream.range(0, 3000).mapToObj(String::valueOf).toList();

  private record Batch(long sequence, String body) {}

  private final Map<String, Batch> latestBatches = new ConcurrentHashMap<>();
  private final List<String> savedLines = new CopyOnWriteArrayList<>();
  private volatile long failingSequence = -1;
  private volatile boolean savesFailingSequence;
  private volatile String timelineId = "first";
  private HttpServer server;
  private Path file;

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    file = Files.write(directory.resolve("input.jsonl"), LINES);
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/v1/producers/", this::handleBatch);
    server.createContext(
        "/v1/timeline", exchange -> sendResponse(exchange, 200, "{\"id\":\"" + timelineId + "\"}"));
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resumeSavesEachLineOnceAfterAnUnknownOutcome(boolean isSaved) {
    savesFailingSequence = isSaved;
    String token = produceUntilUnknownOutcome();

    assertThat(runProduce(0, "--resume", token)).startsWith("Saved ");
    assertThat(savedLines).isEqualTo(LINES);
  }

  @Test
  void resumeRefusesAnotherInputAndAnEvictedProducer() throws IOException {
    savesFailingSequence = true;
    String token = produceUntilUnknownOutcome();
    List<String> expectedLines = List.copyOf(savedLines);

    Files.write(file, LINES.stream().map(line -> "x" + line).toList());
    assertThat(runProduce(2, "--resume", token)).contains("pass the same input");
    latestBatches.clear();
    assertThat(runProduce(2, "--resume", token)).contains("has evicted it");
    assertThat(runProduce(2, "--resume", token, "--from-line=2")).contains("exclude each other");
    assertThat(savedLines).isEqualTo(expectedLines);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void namedProducerSavesEachLineOnceAfterAnUnknownOutcome(boolean isSaved) throws IOException {
    Files.write(file, LINES.subList(0, 1000));
    runProduce(0, "--producer=p");
    Files.write(file, LINES);
    failingSequence = 1_001_000;
    savesFailingSequence = isSaved;
    assertThat(runProduce(1, "--producer=p", "--retry-timeout=1s"))
        .contains("run the same command again");
    failingSequence = -1;

    runProduce(0, "--producer=p");

    assertThat(runProduce(0, "--producer=p"))
        .contains("Lines 1 to 3000 are already saved", "Saved 0 messages");
    assertThat(savedLines).isEqualTo(LINES);
  }

  @Test
  void namedProducerContinuesAfterAnInvalidLineIsCorrected() throws IOException {
    List<String> lines = new ArrayList<>(LINES);
    lines.set(2000, "invalid");
    Files.write(file, lines);
    assertThat(runProduce(2, "--producer=p")).contains("line 2001: not JSON");
    lines.set(0, "changed");
    lines.set(2000, "2000");
    Files.write(file, lines);
    assertThat(runProduce(2, "--producer=p")).contains("the input differs");

    Files.write(file, LINES);
    runProduce(0, "--producer=p");

    assertThat(savedLines).isEqualTo(LINES);
  }

  @Test
  void namedProducerRefusesAnotherInputOrTimeline() throws IOException {
    runProduce(0, "--producer=p");
    for (int changedIndex : List.of(0, LINES.size() - 1)) {
      List<String> changed = new ArrayList<>(LINES);
      changed.set(changedIndex, "changed");
      changed.add("new");
      Files.write(file, changed);
      assertThat(runProduce(2, "--producer=p")).contains("--producer p: the input differs");
    }
    Files.write(file, LINES.subList(0, 10));
    assertThat(runProduce(2, "--producer=p")).contains("the input differs");
    Files.write(file, LINES);
    timelineId = "restored";
    assertThat(runProduce(2, "--producer=p")).contains("recovered or restored");
    assertThat(runProduce(2, "--producer=p", "--from-line=2")).contains("excludes");
    assertThat(savedLines).isEqualTo(LINES);
  }

  @Test
  void fromLinePassesALineThatIsTooLong() throws IOException {
    Files.write(file, List.of("x".repeat(2 << 20), "valid"));
    assertThat(runProduce(2)).contains("line 1: longer than 1 MiB", "--from-line 1.");
    assertThat(runProduce(0, "--from-line=2")).contains("Saved 1 message from");
    assertThat(savedLines).containsExactly("valid");
  }

  @Test
  void refusesPlainLinesAfterAGzipMember() throws IOException {
    file = file.resolveSibling("input.jsonl.gz");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write("first\n".getBytes(UTF_8));
    }
    Files.writeString(file, "second\n", StandardOpenOption.APPEND);
    assertThat(runProduce(2)).contains("cannot read");
    assertThat(savedLines).isEmpty();
  }

  @Test
  void savesNoLineOfAGzipFileWithAWrongChecksum() throws IOException {
    file = file.resolveSibling("input.jsonl.gz");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write("line\n".repeat(100_000).getBytes(UTF_8));
    }
    byte[] content = Files.readAllBytes(file);
    content[content.length - 8] ^= 1;
    Files.write(file, content);

    assertThat(runProduce(2)).contains("cannot read", "CRC32");
    assertThat(savedLines).isEmpty();
  }

  /** The retry timeout of 2 minutes exceeds this test's timeout. */
  @Test
  void reportsAnUnreachableClusterEarlyWithoutDiscovery() {
    server.createContext("/healthz", exchange -> sendResponse(exchange, 502, "{}"));
    assertThat(runProduce(1)).contains("no broker served the request");
  }

  private String produceUntilUnknownOutcome() {
    failingSequence = 3;
    String report = runProduce(1, "--retry-timeout=3s");
    failingSequence = -1;
    assertThat(report).contains("were sent but not acknowledged");
    return report.replaceFirst("(?s).*--resume (\\S+).*", "$1");
  }

  private String runProduce(int expectedStatus, String... options) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "produce",
                file.toString(),
                "--no-discovery",
                "--url=http://127.0.0.1:" + server.getAddress().getPort()));
    arguments.addAll(List.of(options));
    StringWriter output = new StringWriter();
    int status =
        Main.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute(arguments.toArray(String[]::new));
    assertThat(status).as(output.toString()).isEqualTo(expectedStatus);
    return output.toString();
  }

  private void handleBatch(HttpExchange exchange) throws IOException {
    String[] segments = exchange.getRequestURI().getPath().split("/", -1);
    Batch batch =
        new Batch(
            Long.parseLong(segments[5]),
            new String(exchange.getRequestBody().readAllBytes(), UTF_8));
    Batch latest = latestBatches.getOrDefault(segments[3], new Batch(-1, ""));
    List<String> lines = batch.body().lines().filter(line -> !line.isBlank()).toList();
    if (lines.contains("invalid")) {
      int number = lines.indexOf("invalid") + 1;
      sendResponse(
          exchange,
          400,
          "{\"detail\":\"line %d: not JSON\",\"lines\":[%d]}".formatted(number, number));
      return;
    }
    boolean fails = batch.sequence() == failingSequence;
    if (batch.sequence() > latest.sequence() && (!fails || savesFailingSequence)) {
      latest = batch;
      latestBatches.put(segments[3], batch);
      savedLines.addAll(lines);
    }
    if (fails) {
      sendResponse(exchange, 503, "{}");
    } else if (latest.equals(batch)) {
      sendResponse(exchange, 200, "{\"accepted\":" + lines.size() + "}");
    } else {
      sendResponse(exchange, 409, "{\"latest_sequence\":" + latest.sequence() + "}");
    }
  }

  private static void sendResponse(HttpExchange exchange, int status, String json)
      throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, json.length());
      exchange.getResponseBody().write(json.getBytes(UTF_8));
    }
  }
}
