package dev.headstart.system.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.client.ScoredMessage;
import dev.headstart.core.Json;
import dev.headstart.system.CommandProcess;
import dev.headstart.system.TestCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.URLDecoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("long")
class PythonExamplesTest {
  @TempDir Path directory;

  @Test
  void everyMessageArrivesOnceAndInOrderAfterTheOnlyGivenBrokerIsKilled() throws Exception {
    try (TestCluster cluster = TestCluster.start("python", TestCluster.createPacedConfig());
        CommandProcess consumer = startScript("consumer.py", cluster.getUrl(0));
        CommandProcess producer = startScript("producer.py", cluster.getUrl(0))) {
      try (OutputStream input = producer.process().getOutputStream()) {
        writeMessages(input, 0, 1000);
        consumer.waitForOutput("\"id\": \"0\"");
        writeMessages(input, 1000, 2000);
        cluster.getBroker(0).kill();
        writeMessages(input, 2000, 3000);
      }
      assertThat(producer.waitForExit()).isZero();
      assertThat(producer.readOutput()).isEqualTo("Saved 3000 messages.\n");
      consumer.waitForOutput("\"id\": \"2999\"");
      assertThat(consumer.readOutput().lines())
          .allMatch(line -> line.contains("\"tags\": {\"team\": \"home\"}"));
      assertThat(
              consumer
                  .readOutput()
                  .lines()
                  .map(line -> Json.decode(line.getBytes(UTF_8), ScoredMessage.class).id())
                  .toList())
          .isEqualTo(IntStream.range(0, 3000).mapToObj(String::valueOf).toList());
    }
  }

  @Test
  void aRepeatedPostAddsNothing() throws Exception {
    try (TestCluster cluster = TestCluster.start("python-post", TestCluster.createPacedConfig())) {
      for (int brokerId = 0; brokerId < 2; brokerId++) {
        try (CommandProcess post =
            startScript("post.py", cluster.getUrl(brokerId), "--key=k", "--skip-invalid")) {
          try (OutputStream input = post.process().getOutputStream()) {
            input.write("[{\"match\":\"m1\",\"text\":\"goal\"},{}]".getBytes(UTF_8));
          }
          assertThat(post.waitForExit()).isZero();
          assertThat(post.readOutput()).contains("Skipped line 2: ", "Saved 1 messages.");
        }
      }
      try (CommandProcess consumer =
          startScript(
              "consumer.py", cluster.getUrl(0), "--to-ms=" + (System.currentTimeMillis() + 100))) {
        assertThat(consumer.waitForExit()).isZero();
        assertThat(consumer.readOutput()).hasLineCount(1);
      }
    }
  }

  @Test
  void theConsumerIgnoresTruncatedHeadersAndReportsReusedOffsets() throws Exception {
    String headers = "HTTP/1.1 200 OK\r\nConnection: close\r\nHeadstart-Resume-From: ";
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        CommandProcess consumer =
            startScript(
                "consumer.py",
                URI.create("http://127.0.0.1:" + server.getLocalPort()),
                "--no-discovery")) {
      server.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
      String record = "{\"shard\":0,\"offset\":5,\"received_ms\":200}\n";
      // The consumer repeats a request that a busy machine answers late.
      String request;
      do {
        request =
            answerRequest(
                server,
                line ->
                    line.contains("earliest")
                        ? headers + "0:5@100,1:9@100\r\n\r\n" + record
                        : headers + "0:6@2");
      } while (request.contains("earliest"));
      String conflict = "HTTP/1.1 409 Conflict\r\nConnection: close\r\n\r\n{\"detail\":\"reused\"}";
      server.setSoTimeout(100);
      while (consumer.process().isAlive()) {
        try {
          assertThat(answerRequest(server, line -> conflict)).contains("from=0:6@200,1:9@100 ");
        } catch (SocketTimeoutException e) {
          // The consumer is exiting, or has not connected yet.
        }
      }

      assertThat(consumer.waitForExit()).isEqualTo(1);
      assertThat(consumer.readOutput()).endsWith("HTTP 409: reused\n");
    }
  }

  @Test
  void theConsumerOmitsRecordsBeforeItsStartTimeAfterResuming() throws Exception {
    String program =
        """
        import http.server, sys, threading
        sys.path.insert(0, "../examples/python")
        import brokers, consumer

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.send_response_only(200)
                self.send_header("Headstart-Resume-From", "0:5@100")
                if "from=1800000000000" in self.path:
                    self.send_header("Headstart-From-Ms", "1800000000000")
                self.end_headers()
                if "from=0%3A5" in self.path:
                    self.wfile.write(b'{"shard":0,"offset":5,"received_ms":1799999999999}\\n')
                    self.wfile.write(b'{"shard":0,"offset":6,"received_ms":1800000000000}\\n')

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        client = brokers.Brokers([f"http://127.0.0.1:{server.server_port}"], None, "consume", False)
        print(next(consumer.read_scores(client, "1800000000000"))["offset"])
        """;
    try (CommandProcess python = startPython("start-time", List.of("-c", program))) {
      python.waitForExit();
      assertThat(python.readOutput()).isEqualTo("6\n");
    }
  }

  @Test
  void theConsumerLeavesABrokerThatSendsATenthOfTheRecords() throws Exception {
    String program =
        """
        import http.server, itertools, json, sys, threading, time, urllib.parse
        sys.path.insert(0, "../examples/python")
        import brokers, consumer

        # Only the lag, and no pause of this machine, may cause the move.
        brokers.ATTEMPT_TIMEOUT_S = brokers.MAX_ATTEMPT_TIMEOUT_S = 600
        start_s = time.monotonic()

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                position = urllib.parse.unquote(self.path).split("from=")[1]
                offset = 0 if "latest" in position else int(position[2:].split("@")[0])
                self.send_response_only(200)
                self.send_header("Headstart-Resume-From", f"0:{offset}@0")
                self.send_header("Headstart-End-Offsets", f"0:{int(500 * (time.monotonic() - start_s))}")
                self.end_headers()
                while "latest" not in position:
                    record = {"shard": 0, "offset": offset, "slow": self.server is servers[0]}
                    self.wfile.write(json.dumps(record).encode() + b"\\n")
                    offset += 1
                    time.sleep(0.02)

        servers = [http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) for _ in range(2)]
        for server in servers:
            server.handle_error = lambda *_: None
            threading.Thread(target=server.serve_forever, daemon=True).start()
        urls = [f"http://127.0.0.1:{server.server_port}" for server in servers]
        records = consumer.read_scores(brokers.Brokers(urls, None, "consume", False), "0:0")
        for offset, record in enumerate(itertools.islice(records, 2000)):
            assert record["offset"] == offset, record
            if not record["slow"]:
                print("moved")
                break
        """;
    try (CommandProcess python = startPython("slow-broker", List.of("-c", program))) {
      python.waitForExit();
      assertThat(python.readOutput()).isEqualTo("moved\n");
    }
  }

  @Test
  void theConsumerStaysWhileItCatchesUpReadsHistoryOrIsSlowItself() throws Exception {
    String program =
        """
        import sys
        sys.path.insert(0, "../examples/python")
        import lag

        def count_moves(first_offset: int, rate: int, read_fraction: float) -> int:
            detector = lag.LagDetector()
            move_count = 0
            for step in range(100):
                detector.add_sample(0, 100_000 + 100 * step, step / 10)
                if step >= 30:
                    detector.add_read_time(read_fraction / 10)
                    offset = first_offset + rate * (step - 30) // 10
                    move_count += detector.check_arrival(0, offset, step / 10)
            return move_count

        print(count_moves(100_000, 500, 1), count_moves(100_000, 2000, 1),
              count_moves(0, 500, 1), count_moves(100_000, 500, 0.1))
        """;
    try (CommandProcess python = startPython("lag", List.of("-c", program))) {
      python.waitForExit();
      assertThat(python.readOutput()).isEqualTo("4 0 0 0\n");
    }
  }

  @Test
  void discoveryIgnoresARemoteClustersLoopbackAddressesAndOtherSchemes() throws Exception {
    String program =
        """
        import sys
        sys.path.insert(0, "../examples/python")
        import brokers
        urls = ["https://127.0.0.1:7400", "https://[::1]:7400", "http://b.invalid", "https://b.invalid"]
        brokers.Brokers.request_json = lambda *_: {"brokers": [{"url": url} for url in urls]}
        print(*brokers.Brokers(["https://a.invalid"], None, "produce")._urls)
        """;
    try (CommandProcess python = startPython("discovery", List.of("-c", program))) {
      python.waitForExit();
      assertThat(python.readOutput()).isEqualTo("https://a.invalid https://b.invalid\n");
    }
  }

  @Test
  void discoveryFollowsTheReplacementOfEveryBroker() throws Exception {
    String program =
        """
        import http.server, json, sys, threading
        sys.path.insert(0, "../examples/python")
        import brokers

        brokers.DISCOVERY_INTERVAL_S = 0.01

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                is_removed = self.path == "/" and self.server is servers[0]
                self.send_response_only(503 if is_removed else 200)
                self.end_headers()
                self.wfile.write(json.dumps({"brokers": [{"url": member_url}]}).encode())

        servers = [http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) for _ in range(2)]
        for server in servers:
            server.handle_error = lambda *_: None
            threading.Thread(target=server.serve_forever, daemon=True).start()
        member_url, new_url = (f"http://127.0.0.1:{server.server_port}" for server in servers)
        client = brokers.Brokers([member_url], None, "produce")
        member_url = new_url
        print(client.open_response("GET", "/").status)
        """;
    try (CommandProcess python = startPython("replacement", List.of("-c", program))) {
      python.waitForExit();
      assertThat(python.readOutput()).isEqualTo("200\n");
    }
  }

  @Test
  void aCertificateErrorIsFatalOnlyIfEveryBrokerHasOne() throws Exception {
    String program =
        """
        import http.server, ssl, sys, threading
        sys.path.insert(0, "../examples/python")
        import brokers

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.send_response_only(200)
                self.end_headers()
                self.wfile.write(b"{}")

        def reject_certificate(*_: object) -> None:
            raise ssl.SSLCertVerificationError(1, "expired")

        brokers._TlsConnection.connect = reject_certificate
        server = http.server.HTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        for url in (f"http://127.0.0.1:{server.server_port}", "https://127.0.0.1:2"):
            client = brokers.Brokers(["https://127.0.0.1:1", url], None, "produce", False)
            try:
                print(client.open_response("GET", "/").status)
            except brokers.RequestError as error:
                print(error)
        """;
    try (CommandProcess python = startPython("certificate", List.of("-c", program))) {
      python.waitForExit();
      assertThat(python.readOutput()).isEqualTo("200\nhttps://127.0.0.1:2: expired\n");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "http://",
        "http://[zz]:1",
        "http://a..invalid:1",
        "http://a b.invalid:1",
        "http://127.1:1",
        "http://localhost:abc",
        "http://localhost:99999",
        "http://localhost:1/prefix"
      })
  void refusesAnUnusableUrlAtOnce(String url) throws Exception {
    try (CommandProcess python =
        startPython("url", List.of("../examples/python/consumer.py", "--url", url))) {
      assertThat(python.waitForExit()).isEqualTo(2);
      assertThat(python.readOutput()).contains("http://HOST:PORT", url);
    }
  }

  @Test
  void bothExamplesOutlastEveryAnswerOfAProxyAndNameAFinalOne() throws Exception {
    String program =
        """
        import http.server, sys, threading
        sys.path.insert(0, "../examples/python")
        import brokers, consumer, producer

        brokers.ATTEMPT_TIMEOUT_S = brokers.MAX_ATTEMPT_TIMEOUT_S = 600
        answers = []

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.rfile.read(int(self.headers.get("Content-Length", 0)))
                status, body = answers.pop(0)
                self.send_response_only(status)
                self.send_header("Retry-After", "0")
                if b"accepted" in body or b"observed" in body or b"shard" in body:
                    self.send_header("Headstart-Broker", "true")
                if b"shard" in body:
                    self.send_header("Headstart-Resume-From", "0:0@0")
                self.end_headers()
                self.wfile.write(body)

            do_PUT = do_GET

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        client = brokers.Brokers([f"http://127.0.0.1:{server.server_port}"], None, "produce", False)
        bodies = (b"", b"<p>", b"[]", b"{}", b'{"detail":"no route"}')
        outage = [(status, body) for status in (200, 302, 404, 429, 502) for body in bodies]
        answers += [(200, b'{"accepted":1}'), *outage, (200, b'{"accepted":2}')]
        sender = producer.Producer(client)
        print(sender.send_batch(b"a"), sender.send_batch(b"b"))
        answers += [*outage, (200, b'{"shard":0,"offset":0}\\n')]
        print(next(consumer.read_scores(client, "earliest")))
        for final_answers in ([(413, b"<p>"), (200, b'{"accepted":0}')], [(202, b'{"observed":1}')]):
            answers += final_answers
            try:
                sender.send_batch(b"c")
            except brokers.RequestError as error:
                print(error)
        """;
    try (CommandProcess python = startPython("proxy", List.of("-c", program))) {
      python.waitForExit();
      assertThat(python.readOutput().lines())
          .containsExactly(
              "1 2",
              "{'shard': 0, 'offset': 0}",
              "HTTP 413: the response is not from a Headstart broker; none of it is saved",
              "this is a shadow cluster, which saves no message");
    }
  }

  /** Answers the next connection and closes it. Returns its decoded request line. */
  private static String answerRequest(ServerSocket server, UnaryOperator<String> responder)
      throws IOException {
    try (Socket socket = server.accept()) {
      List<String> request =
          new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))
              .lines()
              .takeWhile(line -> !line.isEmpty())
              .toList();
      socket.getOutputStream().write(responder.apply(request.get(0)).getBytes(UTF_8));
      return URLDecoder.decode(request.get(0), UTF_8);
    }
  }

  private static void writeMessages(OutputStream input, int firstId, int endId) throws IOException {
    for (int id = firstId; id < endId; id++) {
      input.write(
          ("{\"match\":\"m\",\"text\":\"goal\",\"tags\":{\"team\":\"home\"},\"id\":" + id + "}\n")
              .getBytes(UTF_8));
    }
    input.flush();
  }

  private CommandProcess startScript(String name, URI url, String... options) throws IOException {
    List<String> arguments =
        new ArrayList<>(List.of("../examples/python/" + name, "--url", url.toString()));
    arguments.addAll(List.of(options));
    return startPython(name, arguments);
  }

  /** The flag -S hides installed packages, so the script can use only the standard library. */
  private CommandProcess startPython(String name, List<String> arguments) throws IOException {
    Path outputFile = directory.resolve(name + ".log");
    List<String> command = new ArrayList<>(List.of("python3", "-B", "-S"));
    command.addAll(arguments);
    return new CommandProcess(
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start(),
        outputFile);
  }
}
