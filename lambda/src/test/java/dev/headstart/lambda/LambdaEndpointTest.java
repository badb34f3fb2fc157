package dev.headstart.lambda;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.io.JdkExecutables;
import dev.headstart.core.message.Utf8Slice;
import dev.headstart.core.task.FunctionRequest;
import dev.headstart.core.task.FunctionResponse;
import dev.headstart.core.task.TextBatch;
import dev.headstart.scorer.Scorer;
import dev.headstart.scorer.Scorers;
import dev.headstart.worker.function.FunctionMain;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

/** Every endpoint here has a loopback URL and static dummy credentials. */
class LambdaEndpointTest {
  private static final String ARN = "arn:aws:lambda:eu-west-2:123456789012:function:score:live";

  @Test
  void signsForTheRegionOfTheArn() {
    HttpRequest request =
        createEndpoint(ARN, 1, Optional.empty()).createRequest(new byte[] {1}).build();

    assertThat(request.uri().getRawPath())
        .isEqualTo("/2015-03-31/functions/" + ARN.replace(":", "%3A") + "/invocations");
    assertThat(request.headers().firstValue("Authorization").orElseThrow())
        .matches(
            "AWS4-HMAC-SHA256 Credential=dummy/\\d{8}/eu-west-2/lambda/aws4_request,"
                + " SignedHeaders=.*host.*, Signature=\\p{XDigit}{64}");
  }

  @Test
  void rejectsATargetWithoutARegionOrAName() {
    assertThatThrownBy(() -> createEndpoint("score", 1, Optional.empty()))
        .hasMessageContaining("AWS_REGION is not set");
    assertThatThrownBy(() -> createEndpoint("a/b", 1, Optional.of("eu-west-2")))
        .hasMessageContaining("name or ARN");
  }

  @Test
  @Tag("long")
  @Timeout(180)
  void scoresThroughTheRuntimeInterfaceEmulator(@TempDir Path directory) throws Exception {
    int port = findFreePort();
    // Without these two options, the emulator would listen on all interfaces.
    ProcessBuilder builder =
        new ProcessBuilder(
                "aws-lambda-rie",
                "--runtime-interface-emulator-address",
                "127.0.0.1:" + port,
                "--runtime-api-address",
                "127.0.0.1:" + findFreePort(),
                JdkExecutables.resolvePath("java"),
                FunctionMain.class.getName())
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("emulator.log").toFile());
    builder.environment().clear();
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    builder.environment().put("AWS_EC2_METADATA_DISABLED", "true");
    Process emulator = builder.start();
    try (Scorer scorer = Scorers.load("minilm", Map.of(), Optional.empty())) {
      LambdaEndpoint endpoint = createEndpoint("function", port, Optional.of("eu-west-2"));
      List<String> texts = List.of("what a brilliant goal 😍", "terrible defending");
      TextBatch.Builder batch = new TextBatch.Builder();
      texts.forEach(text -> batch.append(Utf8Slice.of(text), Utf8Slice.of("")));
      byte[] request = new FunctionRequest(0, batch.build()).encode();

      FunctionResponse first = FunctionResponse.decode(invokeFunction(endpoint, request));
      assertThatThrownBy(() -> invokeFunction(endpoint, new byte[] {9}))
          .hasMessageContaining("version must be 1, found 9");
      FunctionResponse second = FunctionResponse.decode(invokeFunction(endpoint, request));

      assertThat(first.scores()).isEqualTo(scorer.score(texts)).isEqualTo(second.scores());
      assertThat(List.of(first.firstCall(), second.firstCall())).containsExactly(true, false);
      assertThat(second.instanceId()).isEqualTo(first.instanceId());
    } finally {
      emulator.descendants().forEach(ProcessHandle::destroyForcibly);
      emulator.destroyForcibly().waitFor();
    }
  }

  /** Repeats the call until the emulator listens. */
  private static byte[] invokeFunction(LambdaEndpoint endpoint, byte[] payload)
      throws IOException, InterruptedException {
    HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    while (true) {
      try {
        return endpoint.extractPayload(
            client.send(
                endpoint.createRequest(payload).build(), HttpResponse.BodyHandlers.ofByteArray()));
      } catch (ConnectException e) {
        Thread.sleep(100);
      }
    }
  }

  private static LambdaEndpoint createEndpoint(String target, int port, Optional<String> region) {
    HeadstartConfig config =
        HeadstartConfig.DEFAULTS
            .with("functions.kind", "lambda")
            .with("functions.target", target)
            .with("functions.endpoint", "http://127.0.0.1:" + port);
    return new LambdaEndpoint(
        config.functions(),
        config.security(),
        region,
        StaticCredentialsProvider.create(AwsBasicCredentials.create("dummy", "dummy")));
  }

  private static int findFreePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }
}
