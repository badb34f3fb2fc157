package dev.headstart.cli.client;

import static java.util.Objects.requireNonNull;

import dev.headstart.cli.common.NodeLifecycle;
import dev.headstart.client.HeadstartClient;
import dev.headstart.client.RequestRejectedException;
import dev.headstart.core.InvalidInputException;
import dev.headstart.workload.recording.TrafficRecorder;
import dev.headstart.workload.trace.TraceOutputs;
import dev.headstart.workload.trace.TraceReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Records live traffic as a trace. */
@Command(
    name = "record",
    description = "Writes a sampled trace of live traffic and events, for `simulate` or `replay`.")
public final class RecordCommand implements Callable<Integer> {
  @Option(
      names = "--output",
      required = true,
      paramLabel = "FILE",
      description = "The trace to write, which must not exist; gzip if the name ends in .gz.")
  Path file = Path.of("");

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "How long to record (default: until Ctrl-C, and at most 48h).")
  Duration duration = Duration.ofMillis(TraceReader.MAX_TIME_MS);

  @Option(
      names = "--lines-per-second",
      paramLabel = "N",
      description = "Texts to keep per match and second (default: ${DEFAULT-VALUE}).")
  int linesPerSecond = 200;

  @Mixin ClientOptions clientOptions = new ClientOptions();
  @Mixin CompressionOption compression = new CompressionOption();
  @Spec @Nullable CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (duration.toMillis() <= 0 || duration.toMillis() > TraceReader.MAX_TIME_MS) {
      throw new InvalidInputException("--duration must be above 0 and at most 48h");
    }
    TraceOutputs.prepareRecording(file);
    PrintWriter output = requireNonNull(spec).commandLine().getOut();
    CompletableFuture<Void> finished = new CompletableFuture<>();
    try (HeadstartClient client =
        ClientOptions.connectClient(
            clientOptions.createConfig().withCompression(compression.enabled))) {
      TrafficRecorder recorder = new TrafficRecorder(client, linesPerSecond);
      TrafficRecorder.Summary summary =
          recorder.recordTrace(
              file,
              duration,
              () -> {
                NodeLifecycle.closeOnExit(
                    () -> {
                      recorder.requestStop();
                      finished.join();
                    });
                output.println("Recording to " + file + ". Press Ctrl-C to stop.");
              });
      printSummary(summary, output);
      return summary.failure() == null ? 0 : 1;
    } catch (RequestRejectedException e) {
      throw ClientOptions.createInputError(e);
    } finally {
      finished.complete(null);
    }
  }

  private void printSummary(TrafficRecorder.Summary summary, PrintWriter output) {
    output.printf(
        "Wrote %s: %,d lines for %,d messages and %,d events in %,d s.%n",
        file,
        summary.lineCount(),
        summary.messageCount(),
        summary.eventCount(),
        summary.durationMs() / 1000);
    if (summary.failure() != null) {
      output.println("The recording ended early: " + summary.failure());
    }
  }
}
