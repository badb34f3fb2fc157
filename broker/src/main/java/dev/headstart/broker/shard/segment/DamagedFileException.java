package dev.headstart.broker.shard.segment;

import java.io.IOException;
import java.nio.file.Path;

/** A segment file is missing, short or unreadable, or fails a checksum. */
public final class DamagedFileException extends IOException {
  private static final long serialVersionUID = 1L;

  private final String fileName;

  DamagedFileException(Path directory, String fileName, Exception cause) {
    super(directory.resolve(fileName) + " is damaged: " + cause, cause);
    this.fileName = fileName;
  }

  public String getFileName() {
    return fileName;
  }
}
