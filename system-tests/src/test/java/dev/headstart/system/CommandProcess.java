package dev.headstart.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.cli.Main;
import dev.headstart.core.io.JdkExecutables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** One {@code headstart} command in its own JVM, with its output in a file. */
public record CommandProcess(Process process, Path outputFile) implements AutoCloseable {
  public static CommandProcess start(Path outputFile, String... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                JdkExecutables.resolvePath("java"),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
    command.addAll(List.of(arguments));
    return new CommandProcess(
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start(),
        outputFile);
  }

  public String readOutput() throws IOException {
    return Files.readString(outputFile);
  }

  public void waitForOutput(String expectedText) throws Exception {
    TestCluster.waitUntil(
        "the command prints '" + expectedText + "'",
        () -> !process.isAlive() || readOutput().contains(expectedText));
    assertThat(readOutput()).contains(expectedText);
  }

  public int waitForExit() {
    return process
        .onExit()
        .orTimeout(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS)
        .join()
        .exitValue();
  }

  @Override
  public void close() {
    process.destroy();
    waitForExit();
  }
}
