package dev.headstart.replication;

import dev.headstart.replication.StateSnapshot.FilePrefix;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Makes a state machine's directory agree with the file list of a snapshot. */
public final class StateFiles {
  private StateFiles() {}

  /** Deletes every file that {@code files} omits, and truncates the others to their prefixes. */
  public static void truncateTo(Path directory, List<FilePrefix> files, FileEraser eraser)
      throws IOException {
    Files.createDirectories(directory);
    Map<String, Long> lengthByName = indexByName(files);
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory)) {
      for (Path path : paths) {
        Long lengthBytes = lengthByName.get(String.valueOf(path.getFileName()));
        if (lengthBytes == null) {
          eraser.delete(path);
        } else if (Files.size(path) > lengthBytes) {
          eraser.truncate(path, lengthBytes);
        }
      }
    }
  }

  /** Deletes the files that {@code previous} lists and {@code current} does not. */
  public static void deleteDropped(
      Path directory, List<FilePrefix> previous, List<FilePrefix> current, FileEraser eraser)
      throws IOException {
    Map<String, Long> lengthByName = indexByName(current);
    for (FilePrefix file : previous) {
      if (!lengthByName.containsKey(file.name())) {
        eraser.delete(directory.resolve(file.name()));
      }
    }
  }

  public static void syncFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      channel.force(false);
    }
  }

  private static Map<String, Long> indexByName(List<FilePrefix> files) {
    return files.stream().collect(Collectors.toMap(FilePrefix::name, FilePrefix::lengthBytes));
  }
}
