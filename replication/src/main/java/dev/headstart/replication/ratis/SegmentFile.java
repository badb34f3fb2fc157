package dev.headstart.replication.ratis;

import dev.headstart.replication.EntryPosition;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;

/**
 * One file of Ratis's log.
 *
 * @param endIndex the last index according to the file's name, or {@code Long.MAX_VALUE} if it is
 *     open
 */
record SegmentFile(Path path, long startIndex, long endIndex) {
  private static final String OPEN_PREFIX = "log_inprogress_";
  private static final Pattern NAME = Pattern.compile("log_(?:inprogress_)?(\\d+)(?:-(\\d+))?");

  /** The entries before the first one that fails its checksum, and the bytes that hold them. */
  record ValidPrefix(List<EntryPosition> positions, long lengthBytes) {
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

  /** Throws if the file cannot be opened or two reads differ: neither is evidence of damage. */
  ValidPrefix readValidPrefix() throws IOException {
    ValidPrefix prefix = parseEntries();
    if (!prefix.equals(parseEntries())) {
      throw new IOException("two reads of " + path + " differ");
    }
    return prefix;
  }

  private ValidPrefix parseEntries() throws IOException {
    List<LogEntryProto> entries = new ArrayList<>();
    try (FileChannel channel = FileChannel.open(path)) {
      if (channel.size() > 0) {
        LogSegment.readSegmentFile(
            path.toFile(),
            LogSegmentPath.matchLogSegment(path).getStartEnd(),
            RatisSettings.MAX_LOG_RECORD_SIZE,
            RaftServerConfigKeys.Log.CorruptionPolicy.WARN_AND_RETURN,
            null,
            entries::add);
      }
    } catch (IllegalStateException | IllegalArgumentException | IndexOutOfBoundsException e) {
      // Ratis reports some kinds of damage with unchecked exceptions; the prefix ends there too.
    }
    List<EntryPosition> positions = new ArrayList<>();
    long lengthBytes = SegmentedRaftLogFormat.getHeaderLength();
    for (LogEntryProto entry : entries) {
      if (entry.getIndex() != startIndex + positions.size()) {
        break;
      }
      positions.add(new EntryPosition(entry.getTerm(), entry.getIndex()));
      lengthBytes += CodedOutputStream.computeMessageSizeNoTag(entry) + Integer.BYTES;
    }
    return new ValidPrefix(positions, lengthBytes);
  }

  /**
   * Drops the bytes after {@code prefix}. A closed segment that loses entries becomes the open one.
   */
  void truncateTo(ValidPrefix prefix) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
      channel.truncate(prefix.lengthBytes());
      channel.force(true);
    }
    if (!isOpen() && prefix.getLast().index() != endIndex) {
      Files.move(path, path.resolveSibling(OPEN_PREFIX + startIndex));
    }
  }
}
