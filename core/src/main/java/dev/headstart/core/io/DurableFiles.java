package dev.headstart.core.io;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * Small files that are replaced atomically and survive power loss. The layout is a magic number, a
 * format version, the payload, and a CRC-32C of all three. One thread writes a file at a time.
 */
public final class DurableFiles {
  private static final int MAGIC = 0x48535446;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private DurableFiles() {}

  /** Replaces {@code file}, and returns once the new content is on disk. */
  public static void write(Path file, int formatVersion, byte[] payload) throws IOException {
    ByteBuffer content = ByteBuffer.allocate(HEADER_BYTES + payload.length + Integer.BYTES);
    content.putInt(MAGIC).putInt(formatVersion).put(payload);
    content.putInt(computeChecksum(content.array(), 0, content.position()));
    replaceContent(file, content.array());
  }

  /** Like {@link #write}, for a file of another layout. */
  public static void replaceContent(Path file, byte[] bytes) throws IOException {
    ByteBuffer content = ByteBuffer.wrap(bytes);
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    createDirectories(directory);
    Path temporary = directory.resolve(file.getFileName() + ".tmp");
    try (FileChannel channel = FileChannel.open(temporary, CREATE, WRITE, TRUNCATE_EXISTING)) {
      while (content.hasRemaining()) {
        channel.write(content);
      }
      channel.force(true);
    }
    Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    syncDirectory(directory);
  }

  /**
   * Returns the payload of {@code file}, or empty if the file does not exist.
   *
   * @throws CorruptDataException if the file is torn or fails its checksum
   * @throws IOException if the file is intact but not of {@code formatVersion}
   */
  public static Optional<byte[]> read(Path file, int formatVersion) throws IOException {
    return read(file, formatVersion, formatVersion);
  }

  /** Like {@link #read(Path, int)}, for a decoder that also reads back to {@code oldestVersion}. */
  public static Optional<byte[]> read(Path file, int oldestVersion, int formatVersion)
      throws IOException {
    try {
      return Optional.of(
          decodePayload(file, Files.readAllBytes(file), oldestVersion, formatVersion));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
  }

  /** Like {@link #read(Path, int, int)}, for {@code bytes} that were read from {@code file}. */
  public static byte[] decodePayload(Path file, byte[] bytes, int oldestVersion, int formatVersion)
      throws IOException {
    ByteBuffer content = ByteBuffer.wrap(bytes);
    int end = bytes.length - Integer.BYTES;
    if (end < HEADER_BYTES
        || content.getInt() != MAGIC
        || content.getInt(end) != computeChecksum(bytes, 0, end)) {
      throw new CorruptDataException(file + " fails its checksum");
    }
    int storedVersion = content.getInt();
    if (storedVersion < oldestVersion || storedVersion > formatVersion) {
      throw new IOException(
          file
              + " has format version "
              + storedVersion
              + "; this release reads version "
              + formatVersion);
    }
    return Arrays.copyOfRange(bytes, HEADER_BYTES, end);
  }

  /**
   * Creates {@code directory} and its missing parents for their owner alone, and makes their
   * entries durable.
   */
  public static void createDirectories(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent != null && !FileTrees.exists(directory)) {
      createDirectories(parent);
      PrivateFiles.createDirectory(directory);
      syncDirectory(parent);
    }
  }

  public static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, READ)) {
      channel.force(true);
    }
  }

  public static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }
}
