package dev.headstart.benchmarks;

import dev.headstart.core.io.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A directory that is deleted on close. */
public record ScratchDirectory(Path path) implements AutoCloseable {
  /**
   * Creates it under {@code ./target}, because /tmp may be a memory file system with free fsync.
   */
  public static ScratchDirectory create() throws IOException {
    Path parent = Files.createDirectories(Path.of("target").toAbsolutePath());
    return new ScratchDirectory(Files.createTempDirectory(parent, "benchmark-"));
  }

  @Override
  public void close() throws IOException {
    FileTrees.deleteRecursively(path);
  }
}
