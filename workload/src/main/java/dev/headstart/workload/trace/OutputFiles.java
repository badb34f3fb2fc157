package dev.headstart.workload.trace;

import dev.headstart.core.InvalidInputException;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Checks output paths, so that a command can fail before it does any long work. */
public final class OutputFiles {
  private OutputFiles() {}

  /** Refuses an {@code output} that would overwrite {@code input}. */
  public static void requireDistinct(Path input, Path output) throws IOException {
    if (Files.exists(input) && Files.exists(output) && Files.isSameFile(input, output)) {
      throw new InvalidInputException("cannot write " + output + ": it is the input file");
    }
  }

  /** Prepares {@code output}, unless it would overwrite one of {@code inputs}. */
  public static void prepareOutput(Path output, List<Path> inputs) throws IOException {
    for (Path input : inputs) {
      requireDistinct(input, output);
    }
    prepareOutput(output);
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
