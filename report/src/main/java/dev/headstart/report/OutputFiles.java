package dev.headstart.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.core.InvalidInputException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/**
 * Checks output paths, so that a command fails before any long work, and destroys no user's file.
 */
public final class OutputFiles {
  private static final int HEADER_BYTES = 1024;
  private static final int GZIP_HEADER_BYTES = 10;

  /** A kind of output. A file is replaced only by an output of its own kind. */
  public enum Kind {
    CALIBRATION("a configuration that calibrate wrote", "^# Written by headstart calibrate"),
    REPORT(
        "a Headstart report",
        "^\\{\\s*\"mode\"\\s*:\\s*\"[^\"]*\",\\s*\"(policy|parameters|start_ms)\""),
    REPORT_PAGE("a Headstart report", "<title>Headstart report</title>"),
    MEASUREMENTS("the measurements of a replay", "^\\{\"type\":\"Start\""),
    GROUND_TRUTH("the ground truth of a trace", "\"headstart_truth_version\"");

    private final String description;
    private final Pattern header;

    Kind(String description, String header) {
      this.description = description;
      this.header = Pattern.compile(header);
    }
  }

  private OutputFiles() {}

  /** Refuses an {@code output} that would overwrite {@code input}. */
  public static void requireDistinct(Path input, Path output) throws IOException {
    if (Files.exists(input) && Files.exists(output) && Files.isSameFile(input, output)) {
      throw new InvalidInputException("cannot write " + output + ": it is the input file");
    }
  }

  /** Prepares {@code output}, unless it is one of {@code inputs} or a file of another kind. */
  public static void prepareOutput(Path output, Kind kind, List<Path> inputs) throws IOException {
    for (Path input : inputs) {
      requireDistinct(input, output);
    }
    prepareOutput(output);
    if (hasContent(output) && !isOfKind(output, kind)) {
      throw createOverwriteError(output, kind.description);
    }
  }

  /** Returns whether writing {@code file} would destroy data. */
  public static boolean hasContent(Path file) throws IOException {
    return Files.isRegularFile(file) && Files.size(file) > 0;
  }

  public static InvalidInputException createOverwriteError(Path file, String expectedContent) {
    return new InvalidInputException(
        "cannot write %s: it exists and is not %s; delete it or choose another name"
            .formatted(file, expectedContent));
  }

  public static boolean isOfKind(Path file, Kind kind) throws IOException {
    try (InputStream stored = Files.newInputStream(file);
        InputStream input = kind == Kind.MEASUREMENTS ? new GZIPInputStream(stored) : stored) {
      return kind.header.matcher(new String(input.readNBytes(HEADER_BYTES), UTF_8)).find();
    } catch (ZipException e) {
      return false;
    } catch (EOFException e) {
      // An interrupted replay leaves only the 10 bytes of the gzip header.
      return Files.size(file) == GZIP_HEADER_BYTES;
    }
  }

  /** Creates the parent directories of {@code file} and checks that it can be written. */
  public static void prepareOutput(Path file) {
    Path directory = file.toAbsolutePath().getParent();
    if (directory == null || Files.isDirectory(file)) {
      throw new InvalidInputException("cannot write " + file + ": it is a directory");
    }
    try {
      if (!Files.isDirectory(directory)) {
        Files.createDirectories(directory);
      }
    } catch (FileAlreadyExistsException e) {
      throw new InvalidInputException(
          "cannot write " + file + ": " + e.getFile() + " is not a directory", e);
    } catch (IOException e) {
      throw new InvalidInputException("cannot create directory " + directory + ": " + e, e);
    }
    if (!Files.isWritable(Files.exists(file) ? file : directory)) {
      throw new InvalidInputException("cannot write " + file + ": permission denied");
    }
  }
}
