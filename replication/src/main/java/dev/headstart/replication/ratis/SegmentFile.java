package dev.headstart.replication.ratis;

import dev.headstart.core.io.DurableFiles;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.FileContent;
import dev.headstart.replication.FileEraser;
import dev.headstart.replication.StateFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.ExtensionRegistryLite;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;

/**
 * One file of Ratis's log.
 *
 * @param endIndex the last index according to the file's name, or {@code Long.MAX_VALUE} if it is
 *     open
 */
record SegmentFile(Path path, long startIndex, long endIndex) {
  private static final String OPEN_PREFIX = "log_inprogress_";
  private static final Pattern NAME = Pattern.compile("log_(?:inprogress_)?(\\d+)(?:-(\\d+))?");

  /**
   * The entries before the first one that fails its checksum, and the bytes that hold them.
   *
   * @param proof the file's content if it has other bytes or lacks an entry, otherwise null
   * @param isDamaged false if the only other bytes are the zeros that Ratis preallocates
   */
  record ValidPrefix(
      List<EntryPosition> positions,
      int lengthBytes,
      @Nullable FileContent proof,
      boolean isDamaged) {
    EntryPosition getLast() {
      return positions.isEmpty() ? EntryPosition.NONE : positions.get(positions.size() - 1);
    }
  }

  /** Returns the segments in {@code directory} by ascending index. */
  static List<SegmentFile> listSegments(Path directory) throws IOException {
    List<SegmentFile> segments = new ArrayList<>();
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory)) {
      for (Path path : paths) {
        Matcher name = NAME.matcher(String.valueOf(path.getFileName()));
        if (name.matches()) {
          segments.add(
              new SegmentFile(
                  path,
                  Long.parseLong(name.group(1)),
                  name.group(2) == null ? Long.MAX_VALUE : Long.parseLong(name.group(2))));
        }
      }
    }
    segments.sort(Comparator.comparingLong(SegmentFile::startIndex));
    return segments;
  }

  static boolean isSegmentName(String name) {
    return NAME.matcher(name).matches();
  }

  boolean isOpen() {
    return endIndex == Long.MAX_VALUE;
  }

  boolean mayContain(long index) {
    return startIndex <= index && index <= endIndex;
  }

  /** Reads the whole file before it parses any of it, so that no I/O error can end the prefix. */
  ValidPrefix readValidPrefix() throws IOException {
    FileContent content = FileContent.read(path);
    byte[] bytes = content.getBytes().orElseThrow(() -> new NoSuchFileException(path.toString()));
    ByteBuffer header = SegmentedRaftLogFormat.getHeaderBytebuffer();
    boolean hasHeader =
        header.equals(ByteBuffer.wrap(bytes, 0, Math.min(bytes.length, header.remaining())));
    List<EntryPosition> positions = new ArrayList<>();
    int lengthBytes = hasHeader ? header.remaining() : 0;
    while (hasHeader && mayContain(startIndex + positions.size())) {
      ParsedEntry entry = parseEntry(bytes, lengthBytes);
      if (entry == null || entry.position().index() != startIndex + positions.size()) {
        break;
      }
      positions.add(entry.position());
      lengthBytes = entry.endOffset();
    }
    boolean isIntact =
        (isOpen() || !mayContain(startIndex + positions.size()))
            && IntStream.range(lengthBytes, bytes.length).allMatch(offset -> bytes[offset] == 0);
    return new ValidPrefix(
        positions,
        lengthBytes,
        isIntact && lengthBytes == bytes.length ? null : content,
        !isIntact);
  }

  /**
   * Drops the bytes after {@code prefix}. A closed segment that loses entries becomes the open one.
   */
  void truncateTo(ValidPrefix prefix, FileEraser eraser) throws IOException {
    eraser.truncate(path, prefix.lengthBytes());
    StateFiles.syncFile(path);
    if (!isOpen() && prefix.getLast().index() != endIndex) {
      FileEraser.rename(path, path.resolveSibling(OPEN_PREFIX + startIndex));
    }
  }

  /**
   * Writes the file's own bytes again, and syncs them. After a failed fsync, Linux keeps the
   * unwritten pages in its cache as clean, and a second fsync alone would not write them.
   */
  void rewriteAndSync() throws IOException {
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(path));
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
      while (content.hasRemaining()) {
        channel.write(content);
      }
      channel.force(false);
    }
  }

  private record ParsedEntry(EntryPosition position, int endOffset) {}

  /** An entry is a varint length, a protobuf message, and the CRC-32C of both. */
  private static @Nullable ParsedEntry parseEntry(byte[] bytes, int offset) {
    CodedInputStream input =
        UnsafeByteOperations.unsafeWrap(bytes, offset, bytes.length - offset).newCodedInput();
    input.enableAliasing(true);
    try {
      LogEntryProto.Builder entry = LogEntryProto.newBuilder();
      input.readMessage(entry, ExtensionRegistryLite.getEmptyRegistry());
      int lengthBytes = input.getTotalBytesRead();
      int checksum = Integer.reverseBytes(input.readFixed32());
      return lengthBytes > 1 && checksum == DurableFiles.computeChecksum(bytes, offset, lengthBytes)
          ? new ParsedEntry(
              new EntryPosition(entry.getTerm(), entry.getIndex()),
              offset + input.getTotalBytesRead())
          : null;
    } catch (IOException malformed) {
      return null;
    }
  }
}
