package dev.headstart.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.headstart.cli.Main;
import dev.headstart.core.io.JdkExecutables;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Runs programs in one directory, which is also their HOME. They inherit only PATH, so that none
 * finds the user's credentials or a default server. Closing kills those that still run.
 */
public final class ExternalPrograms implements AutoCloseable {
  private final Path directory;
  private final Queue<Process> processes = new ConcurrentLinkedQueue<>();

  public ExternalPrograms(Path directory) {
    this.directory = directory.toAbsolutePath();
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  /** Fails the test unless every one of {@code programs} is on PATH. */
  public static void requireInstalled(String... programs) {
    for (String program : programs) {
      assertTrue(
          Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
              .anyMatch(entry -> Files.isExecutable(Path.of(entry, program))),
          program + " is not on PATH; .ci/run installs it");
    }
  }

  /** Returns the command line of {@code headstart}, on this JVM's class path. */
  public static List<String> createHeadstartCommand(
      List<String> jvmOptions, List<String> arguments) {
    return Stream.of(
            List.of(JdkExecutables.resolvePath("java"), "-XX:TieredStopAtLevel=1"),
            jvmOptions,
            List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()),
            arguments)
        .flatMap(List::stream)
        .toList();
  }

  /** Starts {@code command}, and appends its output to {@code logName}.log. */
  public Process startProcess(String logName, Map<String, String> environment, List<String> command)
      throws IOException {
    return startProcess(
        createBuilder(environment, command)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(directory.resolve(logName + ".log").toFile())));
  }

  /** Runs {@code command} to its end. */
  public Result runCommand(Map<String, String> environment, List<String> command)
      throws IOException {
    Path output = Files.createTempFile(directory, "output", null);
    Path errors = Files.createTempFile(directory, "errors", null);
    Process process =
        startProcess(
                createBuilder(environment, command)
                    .redirectOutput(output.toFile())
                    .redirectError(errors.toFile()))
            .onExit()
            .orTimeout(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS)
            .join();
    Result result =
        new Result(process.exitValue(), Files.readString(output), Files.readString(errors));
    Files.delete(output);
    Files.delete(errors);
    return result;
  }

  /** The end of one command. */
  public record Result(int exitCode, String output, String errors) {
    /** Asserts that the command succeeded, and returns its standard output. */
    public String requireOutput() {
      assertThat(exitCode).as("the exit code after: %s%s", output, errors).isZero();
      return output;
    }
  }

  @Override
  public void close() {
    processes.stream().flatMap(Process::descendants).forEach(ProcessHandle::destroyForcibly);
    processes.forEach(Process::destroyForcibly);
    // For a process that has ended, onExit() waits for any other that has since got its pid.
    processes.stream().filter(Process::isAlive).forEach(process -> process.onExit().join());
  }

  private ProcessBuilder createBuilder(Map<String, String> environment, List<String> command) {
    ProcessBuilder builder = new ProcessBuilder(command).directory(directory.toFile());
    builder.environment().keySet().retainAll(List.of("PATH"));
    builder.environment().put("HOME", directory.toString());
    builder.environment().putAll(environment);
    return builder;
  }

  private Process startProcess(ProcessBuilder builder) throws IOException {
    Process process = builder.start();
    processes.add(process);
    return process;
  }
}
