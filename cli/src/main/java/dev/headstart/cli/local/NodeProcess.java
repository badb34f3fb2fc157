package dev.headstart.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.cli.common.NodeLifecycle;
import dev.headstart.core.io.JdkExecutables;
import dev.headstart.core.io.PrivateFiles;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A broker or an agent in its own JVM, which can be started again after it ends. The child exits
 * when its standard input closes, so it does not outlive this process. Thread-safe.
 */
public final class NodeProcess {
  /** A name rather than a class literal, because that class depends on this package. */
  private static final String MAIN_CLASS = "dev.headstart.cli.Main";

  private final String name;
  private final Path dataDirectory;
  private final Path logFile;
  private final List<String> command = new ArrayList<>();
  private @Nullable Process process;

  /**
   * Describes a node without starting it.
   *
   * @param arguments the command line of {@code headstart}, starting with broker or agent
   */
  public NodeProcess(String name, Path clusterDirectory, List<String> arguments)
      throws IOException {
    this(name, clusterDirectory, arguments, List.of(arguments.get(0)));
  }

  /** {@code optionFiles} are the base names of the JVM option files to apply. */
  NodeProcess(String name, Path clusterDirectory, List<String> arguments, List<String> optionFiles)
      throws IOException {
    this.name = name;
    this.dataDirectory = clusterDirectory.resolve(name);
    this.logFile = clusterDirectory.resolve(name + ".log");
    command.add(JdkExecutables.resolvePath("java"));
    command.addAll(SmallMachine.listJvmOptions(Runtime.getRuntime().availableProcessors()));
    command.addAll(readJvmOptions(optionFiles));
    command.add("-D" + NodeLifecycle.SUPERVISED_PROPERTY + "=true");
    command.add(MAIN_CLASS);
    command.addAll(arguments);
    command.add("--data-dir=" + dataDirectory);
  }

  public synchronized void start() throws IOException {
    if (isAlive()) {
      throw new IllegalStateException(name + " is already running");
    }
    PrivateFiles.prepareFile(logFile); // A log can quote a message.
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile.toFile()));
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    process = builder.start();
  }

  public synchronized boolean isAlive() {
    return process != null && process.isAlive();
  }

  /** Returns the latest process, which may have ended. */
  public synchronized Process getProcess() {
    return Objects.requireNonNull(process, name + " was never started");
  }

  public String getName() {
    return name;
  }

  public Path getDataDirectory() {
    return dataDirectory;
  }

  public Path getLogFile() {
    return logFile;
  }

  /** Sends SIGKILL, and waits until the process has ended. */
  public void kill() {
    getProcess().destroyForcibly().onExit().join();
  }

  /**
   * Sends SIGTERM to {@code nodes}, and SIGKILL to them and their children after {@code timeout}.
   */
  public static void stopAll(List<NodeProcess> nodes, Duration timeout) {
    List<Process> processes =
        nodes.stream().filter(NodeProcess::isAlive).map(NodeProcess::getProcess).toList();
    List<ProcessHandle> children = processes.stream().flatMap(Process::descendants).toList();
    processes.forEach(Process::destroy);
    processes.stream()
        .map(
            process ->
                process
                    .onExit()
                    .completeOnTimeout(process, timeout.toMillis(), TimeUnit.MILLISECONDS))
        .toList()
        .forEach(exit -> exit.join().destroyForcibly().onExit().join());
    children.forEach(ProcessHandle::destroyForcibly);
  }

  private static List<String> readJvmOptions(List<String> optionFiles) throws IOException {
    StringBuilder options = new StringBuilder();
    for (String fileName : optionFiles) {
      try (InputStream resource =
          Objects.requireNonNull(
              NodeProcess.class.getResourceAsStream("/jvm/" + fileName + ".options"))) {
        options
            .append(new String(resource.readAllBytes(), UTF_8).replaceAll("#.*", ""))
            .append(' ');
      }
    }
    options.append(System.getenv().getOrDefault("HEADSTART_JAVA_OPTS", ""));
    return Pattern.compile("\\s+").splitAsStream(options.toString().strip()).toList();
  }
}
