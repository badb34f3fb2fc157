package dev.headstart.benchmarks;

import dev.headstart.workload.generator.Scenario;
import dev.headstart.workload.trace.MessageLine;
import dev.headstart.workload.trace.TraceLine;
import dev.headstart.workload.trace.TraceReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The source of a benchmark's message texts, whose length and compressibility decide its result.
 */
public final class TextsOption {
  @Option(
      names = "--texts",
      paramLabel = "FILE",
      description =
          "A trace from which each message's text is drawn (default: generated texts, which"
              + " compress better than real ones).")
  @Nullable Path file;

  /** Returns the user's file, or else a trace that it generates in {@code directory}. */
  public Path prepareFile(Path directory) throws IOException {
    if (file != null) {
      TraceReader.open(file).close(); // Fails before any cluster starts.
      return file.toAbsolutePath();
    }
    Path generated = directory.resolve("texts.jsonl");
    Scenario.HOT_KEY.createPlan(1).writeFiles(generated);
    return generated;
  }

  public static List<String> readTexts(Path traceFile) {
    List<String> texts = new ArrayList<>();
    try (TraceReader trace = TraceReader.open(traceFile)) {
      for (TraceLine line = trace.readLine(); line != null; line = trace.readLine()) {
        if (line instanceof MessageLine message) {
          texts.add(message.text());
        }
      }
    }
    return texts;
  }
}
