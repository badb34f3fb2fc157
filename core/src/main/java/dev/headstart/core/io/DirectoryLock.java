package dev.headstart.core.io;

import dev.headstart.core.InvalidInputException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.regex.Pattern;

/** Keeps a second process out of a data directory. The lock ends with the process. */
public final class DirectoryLock implements AutoCloseable {
  /** What brokers, agents and the local cluster create in a data directory. */
  private static final Pattern OWN_NAME =
      Pattern.compile(
          "(lock|replicas|disk-probe|controller-epoch|ceiling-override|generated.yaml|agent.state"
              + "|history.*jsonl|worker-temp|worker-crash|agent|broker-\\d+)(.tmp|.log)?");

  private final FileChannel channel;

  private DirectoryLock(FileChannel channel) {
    this.channel = channel;
  }

  /** Creates {@code directory} if it is missing, restricts it to its owner, and locks it. */
  public static DirectoryLock acquire(Path directory) throws IOException {
    DurableFiles.createDirectories(directory);
    restrictDirectory(directory);
    FileChannel channel =
        FileChannel.open(
            directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (channel.tryLock() == null) {
      channel.close();
      throw new InvalidInputException(
          "data directory " + directory + " is in use by another process");
    }
    return new DirectoryLock(channel);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  /** A directory that also holds other files, such as {@code /tmp}, keeps its own mode. */
  private static void restrictDirectory(Path directory) throws IOException {
    boolean isShared = false;
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
      for (Path entry : entries) {
        String name = String.valueOf(entry.getFileName());
        if (OWN_NAME.matcher(name).matches()) {
          PrivateFiles.restrictTree(entry);
        } else {
          isShared |= !name.equals("lost+found");
        }
      }
    }
    if (!isShared) {
      PrivateFiles.restrictPath(directory);
    }
  }
}
