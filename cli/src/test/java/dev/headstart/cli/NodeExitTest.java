package dev.headstart.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.cli.common.NodeLifecycle;
import dev.headstart.core.io.JdkExecutables;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class NodeExitTest {
  /** A node that fails, and whose {@code close} never returns. */
  static final class FailingNode {
    public static void main(String[] arguments) throws Exception {
      CompletableFuture<Throwable> failure = new CompletableFuture<>();
      NodeLifecycle.exitOnFailure(failure);
      NodeLifecycle.closeOnExit(new CountDownLatch(1)::await);
      failure.complete(new IllegalStateException("injected failure"));
      NodeLifecycle.runUntilStopped(() -> {});
    }

    private FailingNode() {}
  }

  @Test
  void failedNodeExitsEvenIfItCannotClose() throws Exception {
    Process process =
        new ProcessBuilder(
                JdkExecutables.resolvePath("java"),
                "-cp",
                System.getProperty("java.class.path"),
                FailingNode.class.getName())
            .redirectErrorStream(true)
            .start();
    try {
      assertThat(process.waitFor(60, SECONDS)).isTrue();
      assertThat(process.exitValue()).isEqualTo(1);
      assertThat(process.getInputStream()).asString(UTF_8).contains("injected failure");
    } finally {
      process.destroyForcibly();
    }
  }
}
