package dev.headstart.worker.function;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.message.Utf8Slice;
import dev.headstart.core.task.FunctionRequest;
import dev.headstart.core.task.FunctionResponse;
import dev.headstart.core.task.TextBatch;
import dev.headstart.scorer.Scorer;
import dev.headstart.scorer.Scorers;
import dev.headstart.worker.process.FunctionScorer;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FunctionServerTest {
  private static final String OLD_SECRET = "the-secret-of-last-month";
  private static final String SECRET = "the-secret-of-this-month";
  private static final FunctionSettings SETTINGS =
      FunctionSettings.fromEnvironment(
          Map.of(
              "PORT",
              "0",
              "HEADSTART_SCORER",
              "paced",
              "HEADSTART_FUNCTION_SECRET",
              OLD_SECRET + " " + SECRET));
  private static final byte[] WARM_UP =
      new FunctionRequest(50, new TextBatch.Builder().build()).encode();

  private final HttpClient client = HttpClient.newHttpClient();
  @AutoClose private final FunctionServer server;

  FunctionServerTest() throws Exception {
    server = new FunctionServer(new FunctionScorer(SETTINGS.worker(), SETTINGS.warmUp()), SETTINGS);
  }

  @Test
  void scoresLikeTheScorerAndNamesItsInstance() throws Exception {
    List<String> texts = List.of("a brilliant goal", "terrible 😡");
    TextBatch.Builder batch = new TextBatch.Builder();
    texts.forEach(text -> batch.append(Utf8Slice.of(text), Utf8Slice.of("")));

    long startNs = System.nanoTime();
    FunctionResponse first = FunctionResponse.decode(sendCall(OLD_SECRET, WARM_UP).body());
    assertThat(Duration.ofNanos(System.nanoTime() - startNs)).isGreaterThan(Duration.ofMillis(49));
    FunctionResponse second =
        FunctionResponse.decode(
            sendCall(SECRET, new FunctionRequest(0, batch.build()).encode()).body());

    assertThat(first.firstCall()).isTrue();
    assertThat(second.firstCall()).isFalse();
    assertThat(second.instanceId()).isEqualTo(first.instanceId());
    try (Scorer scorer = Scorers.load("paced", Map.of(), Optional.empty())) {
      assertThat(second.scores()).isEqualTo(scorer.score(texts));
      assertThat(second.model()).isEqualTo(scorer.getModelId());
    }
  }

  @Test
  void refusesAWrongSecretAndAMalformedBody() throws Exception {
    assertThat(sendCall("", WARM_UP).statusCode()).isEqualTo(401);
    assertThat(sendCall(SECRET + "x", WARM_UP).statusCode()).isEqualTo(401);
    assertThat(sendCall(SECRET, new byte[0]).statusCode()).isEqualTo(400);
    assertThat(sendCall(SECRET, Arrays.copyOf(WARM_UP, 7)).statusCode()).isEqualTo(400);
    byte[] longHold = new FunctionRequest(60_000, new TextBatch.Builder().build()).encode();
    assertThat(sendCall(SECRET, longHold).statusCode()).isEqualTo(400);
    assertThat(FunctionResponse.decode(sendCall(SECRET, WARM_UP).body()).firstCall()).isTrue();
  }

  /** Only the settings are parsed: nothing listens. */
  @ParameterizedTest
  @CsvSource({
    "HEADSTART_FUNCTION_HOST, 0.0.0.0, HEADSTART_FUNCTION_SECRET is required",
    "HEADSTART_FUNCTION_SECRET, short, at least 16 characters",
    "PORT, 70000, PORT must be between",
    "HEADSTART_SCORER_TIMEOUT, soon, HEADSTART_SCORER_TIMEOUT"
  })
  void rejectsInvalidSettings(String name, String value, String message) {
    assertThatThrownBy(() -> FunctionSettings.fromEnvironment(Map.of(name, value)))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(message);
  }

  private HttpResponse<byte[]> sendCall(String secret, byte[] body) throws Exception {
    return client.send(
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.getPort()))
            .header(FunctionRequest.SECRET_HEADER, secret)
            .POST(HttpRequest.BodyPublishers.ofByteArray(body))
            .build(),
        HttpResponse.BodyHandlers.ofByteArray());
  }
}
