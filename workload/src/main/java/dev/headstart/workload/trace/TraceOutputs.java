package dev.headstart.workload.trace;

import dev.headstart.core.InvalidInputException;
import dev.headstart.report.OutputFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Checks the output path of a trace, so that no other trace or ground truth is replaced. */
public final class TraceOutputs {
  private TraceOutputs() {}

  /** Prepares a generated trace and its ground truth, unless either would replace another file. */
  public static void prepareGeneratedTrace(Path trace, Supplier<LineSource> newLines)
      throws IOException {
    OutputFiles.prepareOutput(trace);
    OutputFiles.prepareOutput(
        GroundTruthFile.getPathBeside(trace), OutputFiles.Kind.GROUND_TRUTH, List.of());
    if (OutputFiles.hasContent(trace)
        && !isGeneratedTrace(trace)
        && !hasSameLines(trace, newLines.get())) {
      throw OutputFiles.createOverwriteError(trace, "a generated trace with its ground truth");
    }
    for (Path other : listTracesWithSameStem(trace)) {
      if (isGeneratedTrace(other) && !hasSameLines(other, newLines.get())) {
        throw new InvalidInputException(
            "cannot write %s: %s is the ground truth of %s; choose another name"
                .formatted(trace, GroundTruthFile.getPathBeside(trace), other));
      }
    }
  }

  private static List<Path> listTracesWithSameStem(Path trace) throws IOException {
    Path absolute = trace.toAbsolutePath();
    Path truth = GroundTruthFile.getPathBeside(absolute);
    try (Stream<Path> files = Files.list(absolute.resolveSibling(""))) {
      return files
          .filter(
              file -> !file.equals(absolute) && GroundTruthFile.getPathBeside(file).equals(truth))
          .toList();
    }
  }

  /** Prepares a recording, unless it would replace a file or inherit a ground truth. */
  public static void prepareRecording(Path trace) throws IOException {
    OutputFiles.prepareOutput(trace);
    if (OutputFiles.hasContent(trace)) {
      throw new InvalidInputException(
          "cannot write " + trace + ": it exists, and may be an earlier recording");
    }
    if (GroundTruthFile.readBeside(trace).isPresent()) {
      throw new InvalidInputException(
          "cannot write %s: it would be judged by %s; delete that or choose another name"
              .formatted(trace, GroundTruthFile.getPathBeside(trace)));
    }
  }

  /** Traces with one stem share a ground truth file, so only its hash identifies the trace. */
  public static boolean isGeneratedTrace(Path trace) throws IOException {
    return OutputFiles.hasContent(trace)
        && hasGroundTruthFile(trace)
        && GroundTruthFile.matchesTrace(trace);
  }

  /** Returns whether this or another trace's ground truth has the stem of {@code trace}. */
  public static boolean hasGroundTruthFile(Path trace) throws IOException {
    Path truth = GroundTruthFile.getPathBeside(trace);
    return OutputFiles.hasContent(truth)
        && OutputFiles.isOfKind(truth, OutputFiles.Kind.GROUND_TRUTH);
  }

  /** Returns whether writing {@code lines} to {@code trace} would leave its bytes unchanged. */
  public static boolean hasSameLines(Path trace, LineSource lines) throws IOException {
    Path copy = Files.createTempFile("headstart-", "-" + trace.getFileName());
    try {
      TraceWriter.writeAll(lines, copy);
      return Files.mismatch(copy, trace) < 0;
    } finally {
      Files.delete(copy);
    }
  }
}
