package dev.headstart.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs a JVM with a node's options, and never reads its standard output. */
class BlockedOutputTest {
  /** Makes the JVM log far more than a pipe holds. */
  static final class Collector {
    public static void main(String[] arguments) {
      for (int index = 0; index < 100; index++) {
        System.gc();
      }
      System.err.println("done");
    }
  }

  /** Runs out of memory once a byte arrives on standard input. */
  static final class Allocator {
    public static void main(String[] arguments) throws IOException {
      var unused =
          CompletableFuture.runAsync(
              () -> {
                try {
                  new FileOutputStream(FileDescriptor.out).write(new byte[1 << 20]);
                } catch (IOException e) {
                  throw new UncheckedIOException(e);
                }
              });
      System.exit(new long[(1 << 30) + System.in.read()].length);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"broker", "agent"})
  void logOfTheJvmBlocksNoThread(String node) throws Exception {
    Process process = startJvm(node, "-Xlog:gc*=debug", Collector.class);
    try {
      assertThat(
              CompletableFuture.supplyAsync(
                  () -> process.errorReader().lines().anyMatch("done"::equals)))
          .succeedsWithin(2, TimeUnit.MINUTES)
          .isEqualTo(true);
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  @ExpectedToFail(
      value = "The JVM prints the cause before it exits",
      withExceptions = AssertionError.class)
  void brokerWithoutHeapExits() throws Exception {
    Process process = startJvm("broker", "-Xlog:disable", Allocator.class);
    try {
      while (process.isAlive() && process.getInputStream().available() == 0) {
        Thread.sleep(10);
      }
      process.getOutputStream().close();
      assertThat(process.waitFor(5, TimeUnit.SECONDS)).isTrue();
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  void brokerWithoutHeapExitsWithTheDocumentedStatus() throws Exception {
    Process process = startJvm("broker", "-Xmx64m", Allocator.class);
    try {
      process.getOutputStream().close();
      process.getInputStream().transferTo(OutputStream.nullOutputStream());

      assertThat(process.waitFor()).isEqualTo(3);
    } finally {
      process.destroyForcibly();
    }
  }

  private static Process startJvm(String node, String option, Class<?> main) throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "@src/main/resources/jvm/" + node + ".options",
            option,
            "-cp",
            "target/test-classes",
            main.getName())
        .start();
  }
}
