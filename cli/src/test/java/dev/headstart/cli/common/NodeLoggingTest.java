package dev.headstart.cli.common;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.cli.credentials.CredentialsGenerator;
import dev.headstart.core.security.Credentials;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NodeLoggingTest {
  @Test
  void blockedStandardErrorStopsNoThreadAndTheGapIsReported() {
    AtomicBoolean isPrepared = new AtomicBoolean();
    CompletableFuture<Void> unblocked = new CompletableFuture<>();
    ByteArrayOutputStream pipe =
        new ByteArrayOutputStream() {
          @Override
          @SuppressWarnings("UnsynchronizedOverridesSynchronized")
          public void write(byte[] bytes, int offset, int length) {
            // Earlier, a thread of another test would block here while it holds the logger's lock.
            if (isPrepared.get()) {
              unblocked.join();
            }
            super.write(bytes, offset, length);
          }
        };
    PrintStream original = System.err;
    System.setErr(new PrintStream(pipe));
    try {
      new NodeOptions().prepareNode();
      isPrepared.set(true);
      for (int index = 0; index < 2 * NonBlockingErrorStream.MAX_QUEUED_WRITES; index++) {
        LoggerFactory.getLogger(getClass()).warn("line {}", index);
      }
      unblocked.complete(null);
      while (!pipe.toString(UTF_8).contains("last line")) {
        LoggerFactory.getLogger(getClass()).warn("last line");
      }
    } finally {
      System.setErr(original);
    }

    assertThat(pipe.toString(UTF_8)).containsSubsequence("line 0", "Dropped ", "last line");
  }

  @Test
  void namesCertificatesThatAreInvalidOrExpireSoon(@TempDir Path directory) throws Exception {
    CredentialsGenerator generator = new CredentialsGenerator(directory);
    generator.generateCredentials(List.of("localhost"));
    Credentials broker = generator.getCredentials("broker");

    assertThat(listProblems(broker, 0)).isEmpty();
    assertThat(listProblems(broker, -30))
        .hasSize(3)
        .allMatch(line -> line.contains("not valid before"));
    assertThat(listProblems(generator.getCredentials("agent"), 5 * 365 - 10))
        .hasSize(2)
        .allMatch(line -> line.contains("expires at"));
    assertThat(listProblems(broker, 6 * 365))
        .hasSize(3)
        .allMatch(line -> line.contains("has expired"));
  }

  @Test
  void checksEveryCertificateOfAChain(@TempDir Path directory) throws Exception {
    CredentialsGenerator generator = new CredentialsGenerator(directory);
    generator.generateCredentials(List.of("localhost"));
    Credentials broker = generator.getCredentials("broker");
    Files.writeString(
        broker.getHttpsCertificate(),
        Files.readString(broker.getAgentCertificate())
            + Files.readString(broker.getBrokerCertificate()));

    assertThat(listProblems(broker, 2 * 365 - 10))
        .anyMatch(line -> line.contains("https.pem") && line.contains("expires at"));
  }

  private static List<String> listProblems(Credentials credentials, int daysFromNow) {
    return CertificateMonitor.listProblems(
        credentials, Instant.now().plus(Duration.ofDays(daysFromNow)));
  }
}
