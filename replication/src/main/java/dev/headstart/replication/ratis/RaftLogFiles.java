package dev.headstart.replication.ratis;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.core.io.DurableFiles;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.GroupMembers;
import dev.headstart.replication.StateFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.util.AtomicFileOutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The only class that knows the layout of Ratis's storage directory. The methods that modify files
 * require that no node has the directory open.
 */
public final class RaftLogFiles {
  private static final Logger LOG = LoggerFactory.getLogger(RaftLogFiles.class);
  private static final Pattern TERM_LINE = Pattern.compile("^term=(\\d{1,18})$", Pattern.MULTILINE);

  private final Path storageDirectory;
  private final Path logDirectory;
  private final Path termFile;
  private volatile @Nullable Path syncedOpenSegment;

  public RaftLogFiles(Path replicaDirectory, GroupId group) {
    storageDirectory = replicaDirectory.resolve("raft");
    logDirectory =
        storageDirectory
            .resolve(RatisTypes.toRaftGroupId(group).getUuid().toString())
            .resolve("current");
    termFile = logDirectory.resolve("raft-meta");
  }

  /** Returns the root of all of Ratis's files, so one rename moves the log, term and vote. */
  public Path getStorageDirectory() {
    return storageDirectory;
  }

  public List<String> listSegmentNames() throws IOException {
    return SegmentFile.listSegments(logDirectory).stream()
        .map(segment -> String.valueOf(segment.path().getFileName()))
        .toList();
  }

  /**
   * Returns the path of the segment {@code name}, which need not exist.
   *
   * @throws IOException if {@code name} denotes any other file
   */
  public Path resolveSegment(String name) throws IOException {
    if (!SegmentFile.isSegmentName(name)) {
      throw new IOException("\"" + name + "\" is not the name of a log segment");
    }
    return logDirectory.resolve(name);
  }

  /** Overwrites the term and vote with those of {@code source}. Synced, but not atomic. */
  public void copyTermAndVote(RaftLogFiles source) throws IOException {
    Files.copy(source.termFile, termFile, StandardCopyOption.REPLACE_EXISTING);
    StateFiles.syncFile(termFile);
  }

  /** Ratis syncs a new segment's content but not its directory entry, so this does. */
  void syncNewSegmentName() throws IOException {
    Path synced = syncedOpenSegment;
    if (synced == null || !Files.exists(synced)) {
      List<SegmentFile> segments = SegmentFile.listSegments(logDirectory);
      DurableFiles.syncDirectory(logDirectory);
      syncedOpenSegment =
          segments.stream()
              .filter(SegmentFile::isOpen)
              .map(SegmentFile::path)
              .findFirst()
              .orElse(null);
    }
  }

  /**
   * Replaces Ratis's member files, which have no checksum, with the snapshot's members. Later
   * changes are in the log. Also syncs the log: Ratis counts whatever it reads at start as synced,
   * although a killed process leaves its last writes in the page cache.
   */
  void resetMembers(Optional<GroupMembers> members) throws IOException {
    DurableFiles.createDirectories(logDirectory);
    syncedOpenSegment = null;
    Files.deleteIfExists(logDirectory.resolve("raft-meta.bootstrap"));
    Files.deleteIfExists(logDirectory.resolve("raft-meta.conf"));
    if (!Files.exists(termFile)) {
      raiseTerm(0);
    }
    if (members.isPresent()) {
      Files.write(
          logDirectory.resolve("raft-meta.conf"),
          RatisTypes.toConfigurationEntry(members.get()).toByteArray());
    }
    for (SegmentFile segment : SegmentFile.listSegments(logDirectory)) {
      if (segment.isOpen()) {
        StateFiles.syncFile(segment.path());
      }
    }
  }

  /** Stores {@code minTerm} with no vote, unless a readable term file is at least as high. */
  public void raiseTerm(long minTerm) throws IOException {
    String content =
        Files.exists(termFile) ? Files.readString(termFile, StandardCharsets.ISO_8859_1) : "";
    Matcher term = TERM_LINE.matcher(content);
    if (term.find() && content.contains("votedFor=") && Long.parseLong(term.group(1)) >= minTerm) {
      return;
    }
    DurableFiles.createDirectories(logDirectory);
    try (OutputStream output = new AtomicFileOutputStream(termFile.toFile())) {
      output.write(("term=" + minTerm + "\nvotedFor=\n").getBytes(UTF_8));
    }
    DurableFiles.syncDirectory(logDirectory);
  }

  /**
   * Raft's rule for a received snapshot: a log that lacks its last entry holds nothing of value.
   */
  public void discardUnlessContains(EntryPosition snapshot) throws IOException {
    raiseTerm(snapshot.term());
    List<SegmentFile> segments = SegmentFile.listSegments(logDirectory);
    if (!segments.isEmpty() && segments.get(0).startIndex() == snapshot.index() + 1) {
      return;
    }
    for (SegmentFile segment : segments) {
      if (segment.mayContain(snapshot.index())
          && segment.readValidPrefix().positions().contains(snapshot)) {
        return;
      }
    }
    deleteSegments(segments);
  }

  /**
   * Cuts the log back to its longest intact run that continues {@code snapshot}. The result is
   * indistinguishable from an old disk, so the replica must pass a new rejoin guard.
   */
  public void truncateAtDamage(EntryPosition snapshot) throws IOException {
    List<SegmentFile> discarded = new ArrayList<>();
    EntryPosition last = snapshot;
    boolean ended = false;
    for (SegmentFile segment : SegmentFile.listSegments(logDirectory)) {
      if (ended || !segment.mayContain(last.index() + 1)) {
        discarded.add(segment);
        continue;
      }
      SegmentFile.ValidPrefix prefix = segment.readValidPrefix();
      ended = prefix.getLast().index() != segment.endIndex();
      if (prefix.getLast().index() <= last.index()) {
        discarded.add(segment);
      } else {
        last = prefix.getLast();
        segment.truncateTo(prefix);
      }
    }
    deleteSegments(discarded);
    raiseTerm(last.term());
    LOG.warn(
        "The log in {} is intact up to index {}; the other replicas supply the rest",
        storageDirectory,
        last.index());
  }

  private void deleteSegments(List<SegmentFile> segments) throws IOException {
    for (int index = segments.size() - 1; index >= 0; index--) {
      Files.delete(segments.get(index).path());
    }
    DurableFiles.syncDirectory(logDirectory);
  }
}
