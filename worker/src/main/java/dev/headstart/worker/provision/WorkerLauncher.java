package dev.headstart.worker.provision;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.io.DurableFiles;
import dev.headstart.core.io.FileTrees;
import dev.headstart.core.io.JdkExecutables;
import dev.headstart.worker.process.WorkerMain;
import dev.headstart.worker.process.WorkerSettings;
import dev.headstart.worker.process.WorkerStatus;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts worker JVMs with the agent's own Java runtime and class path. Thread-safe. */
final class WorkerLauncher {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerLauncher.class);
  private static final String SETTINGS_FILE = "settings.properties";
  private static final String PREFLIGHT_ID = "preflight";

  /** One core's worth of threads and a small heap; journal/worker-footprint.md has the gains. */
  private static final List<String> JVM_OPTIONS =
      List.of(
          "-XX:+UseSerialGC",
          "-XX:ActiveProcessorCount=1",
          "-Xms16m",
          "-Xmx1g",
          "-XX:-UsePerfData",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:-CreateCoredumpOnCrash",
          "-Dfile.encoding=UTF-8",
          "-Dio.netty.leakDetection.level=disabled",
          "-Dslf4j.provider=org.slf4j.helpers.NOP_FallbackServiceProvider",
          "-Dslf4j.internal.verbosity=ERROR");

  private final Path directory;
  private final WorkerSettings settings;
  private final List<String> wrapperPrefix = ExecWrapper.createCommandPrefix();
  private final List<String> commandPrefix = new ArrayList<>();

  /** Empties {@code directory}, and checks that a worker can start with {@code settings}. */
  WorkerLauncher(Path directory, WorkerSettings settings, Duration startTimeout)
      throws IOException {
    this.directory = directory.toAbsolutePath();
    this.settings = settings;
    FileTrees.deleteRecursively(directory);
    DurableFiles.createDirectories(directory);

    commandPrefix.add(JdkExecutables.resolvePath("java"));
    commandPrefix.addAll(JVM_OPTIONS);
    if (settings.worker().scorer().equalsIgnoreCase("paced")) {
      // Hundreds of these share a machine, and none computes enough to repay the C2 compiler.
      commandPrefix.add("-XX:TieredStopAtLevel=1");
      // At 20 tasks a second, the default thresholds would leave the compilation to the first
      // burst.
      commandPrefix.add("-XX:CompileThresholdScaling=0.1");
    }
    commandPrefix.add("-XX:ErrorFile=" + this.directory.resolveSibling("worker-crash.log"));
    commandPrefix.addAll(settings.worker().jvmOptions());
    runPreflight(startTimeout);
  }

  /** Must precede {@link #startProcess}. It depends on no earlier file, which may be deleted. */
  void writeTemporaryFiles(String workerId) throws IOException {
    settings.writeFile(Files.createDirectories(directory.resolve(workerId)).resolve(SETTINGS_FILE));
  }

  /**
   * Starts a worker whose standard error is merged into its standard output. The worker is killed
   * when the calling thread ends.
   */
  Process startProcess(String workerId) throws IOException {
    Path workerDirectory = directory.resolve(workerId);
    Path settingsFile = workerDirectory.resolve(SETTINGS_FILE);
    List<String> command = new ArrayList<>(commandPrefix);
    command.add(1, "-Djava.io.tmpdir=" + workerDirectory);
    command.addAll(List.of(WorkerMain.class.getName(), settingsFile.toString(), workerId));
    command.addAll(0, wrapperPrefix);
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    // In the environment, the class path leaves the worker id visible in a process listing.
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return builder.start();
  }

  void deleteTemporaryFiles(String workerId) {
    try {
      FileTrees.deleteRecursively(directory.resolve(workerId));
    } catch (IOException e) {
      LOG.warn("Cannot delete the temporary files of worker {}: {}", workerId, e.toString());
    }
  }

  /** Turns a wrong scorer setting into one error at start instead of endless failed launches. */
  private void runPreflight(Duration timeout) throws IOException {
    writeTemporaryFiles(PREFLIGHT_ID);
    Process process = startProcess(PREFLIGHT_ID);
    CompletableFuture<?> exit =
        process
            .onExit()
            .completeOnTimeout(process, timeout.toMillis(), TimeUnit.MILLISECONDS)
            .thenRun(() -> process.toHandle().destroyForcibly());
    List<String> output = new ArrayList<>();
    boolean loaded = false;
    try (BufferedReader reader = process.inputReader(UTF_8)) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        if (WorkerStatus.parse(line).isPresent()) {
          loaded = true;
          process.getOutputStream().close();
        } else if (output.size() < 20) {
          output.add(line);
        }
      }
    }
    exit.join();
    deleteTemporaryFiles(PREFLIGHT_ID);
    if (!loaded) {
      throw new InvalidInputException(
          "a worker cannot start: "
              + (output.isEmpty()
                  ? "it exited or exceeded agent.assignment_timeout without output"
                  : String.join("\n", output)));
    }
  }
}
