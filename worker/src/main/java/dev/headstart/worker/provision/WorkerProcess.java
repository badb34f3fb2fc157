package dev.headstart.worker.provision;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.worker.process.WorkerStatus;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One child worker, from its queued launch to its exit. Thread-safe. */
final class WorkerProcess {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerProcess.class);
  private static final long READER_STACK_BYTES = 256 << 10;

  /** Completes at the worker's first status, or at its exit. */
  final CompletableFuture<Void> loaded = new CompletableFuture<>();

  /** Completes when the process has exited or will never start. */
  final CompletableFuture<Void> ended = new CompletableFuture<>();

  private final String workerId;
  private final WorkerListener listener;
  private volatile @Nullable Process process;
  private volatile boolean exitReported = true;

  WorkerProcess(String workerId, WorkerListener listener) {
    this.workerId = workerId;
    this.listener = listener;
  }

  /** Starts the process, unless the worker was killed while its launch was queued. */
  void start(WorkerLauncher launcher, SignalSender signals) throws IOException {
    // Outside the monitor, or a hung disk would block the agent's thread in kill.
    launcher.writeTemporaryFiles(workerId);
    if (!tryStartProcess(launcher, signals)) {
      launcher.deleteTemporaryFiles(workerId);
      throw new IOException("worker " + workerId + " was terminated before its launch");
    }
  }

  private synchronized boolean tryStartProcess(WorkerLauncher launcher, SignalSender signals)
      throws IOException {
    if (ended.isDone()) {
      return false;
    }
    Process started = launcher.startProcess(workerId);
    process = started;
    signals.watchProcess(started);
    listener.onProcessStart(workerId, started.pid());
    Thread reader =
        new Thread(null, () -> readOutput(started), "worker-" + workerId, READER_STACK_BYTES);
    reader.setDaemon(true);
    reader.start();
    var unused =
        started
            .onExit()
            .thenRun(
                () -> {
                  // Deleting comes first: a reported worker that is still listed counts as an
                  // orphan.
                  launcher.deleteTemporaryFiles(workerId);
                  if (exitReported) {
                    listener.onExit(workerId, started.exitValue());
                  }
                  loaded.complete(null);
                  ended.complete(null);
                });
    return true;
  }

  CompletableFuture<Void> sendSignal(SignalSender signals, SignalSender.Signal signal) {
    Process current = process;
    return current == null || !current.isAlive()
        ? CompletableFuture.failedFuture(new IOException("worker " + workerId + " is not running"))
        : signals.sendSignal(signal, current.pid());
  }

  /**
   * Writes {@code lines}, unless the worker is still loading. A few short lines always fit in the
   * pipe, so this does not block.
   */
  void writeInput(String lines) {
    Process current = process;
    if (current != null && loaded.isDone()) {
      try {
        current.getOutputStream().write(lines.getBytes(UTF_8));
        current.getOutputStream().flush();
      } catch (IOException e) {
        LOG.debug("Worker {} has closed its input: {}", workerId, e.toString());
      }
    }
  }

  /** Ends the process of a worker that continues to exist in a stopped tier. */
  CompletableFuture<Void> killWithoutReport() {
    exitReported = false;
    return kill();
  }

  synchronized CompletableFuture<Void> kill() {
    Process current = process;
    if (current == null) {
      ended.complete(null);
    } else {
      current.toHandle().destroyForcibly();
    }
    return ended;
  }

  private void readOutput(Process source) {
    try (BufferedReader reader = source.inputReader(UTF_8)) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        Optional<WorkerStatus> status = WorkerStatus.parse(line);
        if (status.isPresent()) {
          loaded.complete(null);
          listener.onStatus(workerId, status.get());
        } else {
          LOG.warn("Worker {}: {}", workerId, line);
        }
      }
    } catch (IOException e) {
      LOG.debug("Worker {} has closed its output: {}", workerId, e.toString());
    }
  }
}
