package dev.headstart.worker.provision;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;

/** One command from the agent's configuration. It runs without a shell. Thread-safe. */
record OperatorCommand(
    String verb, List<String> words, Map<String, String> environment, Duration timeout) {
  /** EX_TEMPFAIL of sysexits.h, with which a command reports throttling. */
  static final int EXIT_THROTTLED = 75;

  private static final int MAX_OUTPUT_BYTES = 4 << 20;
  private static final int MAX_ERROR_CHARACTERS = 300;
  private static final ExecutorService READERS =
      Executors.newCachedThreadPool(new DefaultThreadFactory("command-output", true));

  /** Returns the standard output of a successful run. Kills the process tree on a timeout. */
  String run(List<String> arguments) throws IOException, InterruptedException {
    ProcessBuilder builder =
        new ProcessBuilder(Stream.concat(words.stream(), arguments.stream()).toList());
    builder.environment().putAll(environment);
    Process process = builder.start();
    try {
      process.getOutputStream().close();
      Future<String> output = READERS.submit(() -> readStream(process.getInputStream()));
      Future<String> errors = READERS.submit(() -> readStream(process.getErrorStream()));
      long deadlineNs = System.nanoTime() + timeout.toNanos();
      if (!process.waitFor(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
        throw new TimeoutException();
      }
      if (process.exitValue() != 0) {
        String message =
            "provisioner."
                + verb
                + " exited with code "
                + process.exitValue()
                + summarizeErrors(errors);
        throw process.exitValue() == EXIT_THROTTLED
            ? new ThrottledException(message)
            : new IOException(message);
      }
      // Only list's output matters, and a launched background process may keep the pipe open.
      return arguments.isEmpty()
          ? output.get(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS)
          : "";
    } catch (TimeoutException e) {
      throw new IOException(
          "provisioner." + verb + " timed out after " + timeout.toMillis() + " ms", e);
    } catch (ExecutionException e) {
      throw new IOException(
          "cannot read the output of provisioner." + verb + ": " + e.getCause(), e);
    } finally {
      if (process.isAlive()) {
        List<ProcessHandle> descendants = process.descendants().toList();
        process.toHandle().destroyForcibly();
        descendants.forEach(ProcessHandle::destroyForcibly);
      }
    }
  }

  private static String summarizeErrors(Future<String> errors) throws InterruptedException {
    try {
      String text = errors.get(1, TimeUnit.SECONDS).strip().replaceAll("\\s+", " ");
      return text.isEmpty()
          ? ""
          : ": " + text.substring(Math.max(0, text.length() - MAX_ERROR_CHARACTERS));
    } catch (ExecutionException | TimeoutException e) {
      return "; its standard error is unreadable";
    }
  }

  private static String readStream(InputStream stream) throws IOException {
    try (stream) {
      byte[] bytes = stream.readNBytes(MAX_OUTPUT_BYTES);
      if (stream.transferTo(OutputStream.nullOutputStream()) > 0) {
        throw new IOException("the output exceeds " + MAX_OUTPUT_BYTES + " bytes");
      }
      return new String(bytes, UTF_8);
    }
  }
}
