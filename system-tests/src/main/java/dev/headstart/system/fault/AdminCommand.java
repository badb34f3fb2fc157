package dev.headstart.system.fault;

import dev.headstart.cli.Main;
import dev.headstart.core.io.JdkExecutables;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Runs {@code headstart} with the operator's credentials, in its own JVM. */
final class AdminCommand {
  private AdminCommand() {}

  /** Throws unless the command exits with 0 against the cluster of {@code options}. */
  static void runCommand(RecorderOptions options, Path logDirectory, String... arguments)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                JdkExecutables.resolvePath("java"),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
    command.addAll(List.of(arguments));
    command.add(
        options.urls().stream().map(URI::toString).collect(Collectors.joining(",", "--url=", "")));
    options
        .credentialsDirectory()
        .ifPresent(credentials -> command.add("--credentials=" + credentials.resolve("admin")));
    Path logFile = logDirectory.resolve("commands.log");
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile.toFile()))
            .start();
    try {
      if (process.waitFor() != 0) {
        throw new IOException(
            arguments[0] + " exited with " + process.exitValue() + "; see " + logFile);
      }
    } finally {
      process.destroyForcibly();
    }
  }
}
