package dev.headstart.replication.snapshot;

import dev.headstart.core.io.FileTrees;
import dev.headstart.replication.snapshot.SnapshotManifest.StoredFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/** The running CRC-32C of a growing file, which reads each byte once. Not thread-safe. */
final class PrefixChecksum {
  private static final int BUFFER_BYTES = 256 << 10;

  private final CRC32C checksum = new CRC32C();
  private long lengthBytes;

  /** True if {@code path} exists and starts with the bytes that {@code expected} describes. */
  static boolean matchesFile(Path path, StoredFile expected) throws IOException {
    if (!FileTrees.exists(path) || Files.size(path) < expected.lengthBytes()) {
      return false;
    }
    try (FileChannel channel = FileChannel.open(path)) {
      return new PrefixChecksum().extendTo(channel, expected.lengthBytes()) == expected.checksum();
    }
  }

  /** Returns the checksum of the first {@code endBytes} of {@code channel}. */
  int extendTo(FileChannel channel, long endBytes) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
    while (lengthBytes < endBytes) {
      buffer.clear().limit((int) Math.min(BUFFER_BYTES, endBytes - lengthBytes));
      if (channel.read(buffer, lengthBytes) < 0) {
        throw new EOFException("the file has " + lengthBytes + " bytes, expected " + endBytes);
      }
      lengthBytes += buffer.position();
      checksum.update(buffer.flip());
    }
    return (int) checksum.getValue();
  }
}
