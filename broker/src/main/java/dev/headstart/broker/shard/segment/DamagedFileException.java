package dev.headstart.broker.shard.segment;

import java.io.IOException;
import java.nio.file.Path;

/** A segment file is missing, short or unreadable, or fails a checksum. */
public final class DamagedFileException extends IOException {
  private static final long serialVersionUID = 1L;

  private final String fileName;
  private final boolean needsRepair;

  DamagedFileException(Path directory, String fileName, Exception cause, boolean needsRepair) {
    super(
        directory.resolve(fileName)
            + (needsRepair ? " is damaged: " : " cannot be opened: ")
            + cause,
        cause);
    this.needsRepair = needsRepair;
    this.fileName = fileName;
  }

  public String getFileName() {
    return fileName;
  }

  /** False if the file could not be opened, which says nothing about its content. */
  public boolean needsRepair() {
    return needsRepair;
  }
}
