package dev.headstart.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.core.io.CorruptDataException;
import dev.headstart.core.net.RemoteException;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupMembers;
import dev.headstart.replication.StateSnapshot;
import dev.headstart.replication.StateSnapshot.FilePrefix;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class SnapshotTransferTest {
  private static final GroupMembers MEMBERS =
      new GroupMembers(new EntryPosition(1, 0), List.of(0, 1, 2), List.of());
  private static final int LARGE_FILE_BYTES = 5 * SnapshotStore.MAX_CHUNK_BYTES + 17;

  @TempDir Path directory;
  private final AtomicLong fetchedBytes = new AtomicLong();
  private SnapshotStore remote;
  private SnapshotStore local;
  private SnapshotFetcher fetcher;

  private final SnapshotSource source =
      new SnapshotSource() {
        @Override
        public CompletableFuture<byte[]> fetchManifest() {
          return CompletableFuture.completedFuture(remote.getLatest().orElseThrow().encode());
        }

        @Override
        public CompletableFuture<byte[]> fetchChunk(
            String name, long offsetBytes, int lengthBytes) {
          try {
            return CompletableFuture.completedFuture(
                remote.readChunk(name, offsetBytes, lengthBytes));
          } catch (IOException e) {
            return CompletableFuture.failedFuture(new RemoteException(e.toString()));
          }
        }
      };

  @BeforeEach
  void openStores() {
    remote = new SnapshotStore(directory.resolve("remote"));
    reopenLocal();
  }

  @Test
  void fetchesOnlyMissingBytes() throws IOException {
    saveSnapshot(local, 10, new FilePrefix("listed", 1000), new FilePrefix("shorter", 10));
    writeFile(local, new FilePrefix("unlisted", 700));
    saveSnapshot(
        remote,
        20,
        new FilePrefix("listed", 1000),
        new FilePrefix("shorter", 30),
        new FilePrefix("unlisted", 500),
        new FilePrefix("missing", LARGE_FILE_BYTES));

    local.commitStaged(fetcher.stageSnapshot(source, 0, Set.of()));
    assertThat(fetchedBytes).hasValue(30 - 10 + LARGE_FILE_BYTES);
    assertInstallsAfterCrash();
  }

  @Test
  void rejectsACorruptSourceAndResumesAfterARestart() throws IOException {
    saveSnapshot(remote, 20, new FilePrefix("older", 50), new FilePrefix("newer", 100));
    Files.write(remote.getStateDirectory().resolve("older"), new byte[50]);
    assertThatThrownBy(() -> fetcher.stageSnapshot(source, 0, Set.of()))
        .hasMessageContaining("fails its checksum");
    assertThat(local.installStaged((snapshot, eraser) -> {})).isFalse();

    writeFile(remote, new FilePrefix("older", 50));
    reopenLocal();
    local.commitStaged(fetcher.stageSnapshot(source, 0, Set.of()));
    assertThat(fetchedBytes).hasValue(100 + 50 + 50);
    assertInstallsAfterCrash();
  }

  @Test
  void replacesAShorterFileWhoseBytesDiffer() throws IOException {
    Files.write(writeFile(local, new FilePrefix("segment", 10)), new byte[10]);
    saveSnapshot(remote, 20, new FilePrefix("segment", 30));

    local.commitStaged(fetcher.stageSnapshot(source, 0, Set.of()));
    assertThat(fetchedBytes).hasValue(20 + 30);
    assertInstallsAfterCrash();
  }

  @Test
  void continuesWithANewerSnapshotWhenAFileExpiresDuringTheTransfer() throws IOException {
    saveSnapshot(remote, 20, new FilePrefix("expiring", 1000), new FilePrefix("growing", 100));
    fetcher =
        new SnapshotFetcher(
            local,
            () -> false,
            byteCount -> {
              fetchedBytes.addAndGet(byteCount);
              assertThatNoException()
                  .isThrownBy(() -> saveSnapshot(remote, 30, new FilePrefix("growing", 150)));
            });

    local.commitStaged(fetcher.stageSnapshot(source, 0, Set.of()));
    assertThat(fetchedBytes).hasValue(150);
    assertInstallsAfterCrash();
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void failsIfTheSourceCannotReadAFileThatItStillLists() throws IOException {
    saveSnapshot(remote, 20, new FilePrefix("segment", 10));
    Files.delete(remote.getStateDirectory().resolve("segment"));

    assertThatThrownBy(() -> fetcher.stageSnapshot(source, 0, Set.of()))
        .isInstanceOf(RemoteException.class);
  }

  @Test
  void repairsAPrefixInPlaceAndKeepsLaterBytes() throws IOException {
    saveSnapshot(remote, 20, new FilePrefix("segment", 300));
    saveSnapshot(local, 10, new FilePrefix("segment", 100));
    Path file = writeFile(local, new FilePrefix("segment", 200));
    byte[] expected = Files.readAllBytes(file);
    Files.write(file, new byte[40], StandardOpenOption.WRITE);

    fetcher.repairInPlace(source, local.getFiles().get(0));
    assertThat(file).hasBinaryContent(expected);
  }

  @Test
  void checksumsAGrowingFileAndDeletesADroppedOne() throws IOException {
    saveSnapshot(local, 10, new FilePrefix("expired", 10), new FilePrefix("growing", 100));
    saveSnapshot(local, 20, new FilePrefix("growing", 900));

    assertThat(local.isIntact(local.getFiles().get(0))).isTrue();
    assertThat(local.getStateDirectory().resolve("expired")).doesNotExist();
  }

  @Test
  void refusesAnOlderSnapshotAndUnlistedFiles() throws IOException {
    saveSnapshot(remote, 20, new FilePrefix("segment", 10));
    assertThatThrownBy(() -> fetcher.stageSnapshot(source, 21, Set.of()))
        .hasMessageContaining("expected at least 21");
    assertThatThrownBy(() -> remote.readChunk("../snapshot", 0, 4)).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> new SnapshotManifest.StoredFile("../snapshot", 4, 0))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Property(seed = "41", tries = 3000)
  void damagedManifestDecodesOrIsReportedAsCorrupt(
      @ForAll @IntRange(max = 400) int index, @ForAll byte value, @ForAll boolean truncates) {
    byte[] encoded =
        new SnapshotManifest(
                new EntryPosition(2, 9),
                MEMBERS,
                List.of(new SnapshotManifest.StoredFile("segment", 5, 77)),
                new byte[] {1, 2})
            .encode();
    encoded[index % encoded.length] = value;
    try {
      SnapshotManifest decoded =
          SnapshotManifest.decode(
              truncates ? Arrays.copyOf(encoded, index % encoded.length) : encoded);
      assertThat(SnapshotManifest.decode(decoded.encode()).files()).isEqualTo(decoded.files());
    } catch (CorruptDataException e) {
      assertThat(e).hasMessageStartingWith("snapshot manifest has");
    }
  }

  private void reopenLocal() {
    local = new SnapshotStore(directory.resolve("local"));
    fetcher = new SnapshotFetcher(local, () -> false, fetchedBytes::addAndGet);
  }

  private void assertInstallsAfterCrash() throws IOException {
    reopenLocal();
    assertThat(local.installStaged((snapshot, eraser) -> {})).isTrue();
    local.load();
    assertThat(local.getPosition()).isEqualTo(remote.getPosition());
    for (SnapshotManifest.StoredFile file : remote.getFiles()) {
      assertThat(local.isIntact(file)).as(file.name()).isTrue();
    }
  }

  private static void saveSnapshot(SnapshotStore store, long index, FilePrefix... files)
      throws IOException {
    for (FilePrefix file : files) {
      writeFile(store, file);
    }
    store.saveManifest(
        store.syncFiles(
            new CapturedState(
                new EntryPosition(1, index),
                MEMBERS,
                new StateSnapshot(new byte[] {7}, List.of(files)))));
  }

  /** The content depends on the name alone, so a longer file extends a shorter one. */
  private static Path writeFile(SnapshotStore store, FilePrefix file) throws IOException {
    byte[] content = new byte[(int) file.lengthBytes()];
    new Random(file.name().hashCode()).nextBytes(content);
    return Files.write(
        Files.createDirectories(store.getStateDirectory()).resolve(file.name()), content);
  }
}
