package dev.headstart.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.replication.ReplicatedGroup;
import dev.headstart.replication.ReplicatedStateMachine;
import dev.headstart.replication.StateSnapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Appends each entry's leading number to small files, and checkpoints only their count. */
final class RecordingStateMachine implements ReplicatedStateMachine {
  static final int VALUES_PER_FILE = 32;

  private final ReplicatedGroup group;
  private final Path directory;
  private final List<Long> values = new ArrayList<>();
  private volatile boolean leader;
  private int snapshotCount;

  RecordingStateMachine(ReplicatedGroup group, Path directory, Optional<StateSnapshot> snapshot)
      throws IOException {
    this.group = group;
    this.directory = directory;
    if (snapshot.isPresent()) {
      for (StateSnapshot.FilePrefix file : snapshot.get().files()) {
        ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(directory.resolve(file.name())));
        while (content.hasRemaining()) {
          values.add(content.getLong());
        }
      }
      if (values.hashCode() != ByteBuffer.wrap(snapshot.get().checkpoint()).getInt()) {
        throw new IOException("the files do not match the checkpoint");
      }
    }
  }

  ReplicatedGroup getGroup() {
    return group;
  }

  synchronized int getSnapshotCount() {
    return snapshotCount;
  }

  synchronized List<Long> getValues() {
    return List.copyOf(values);
  }

  @Override
  public synchronized byte[] apply(long term, long index, ByteBuffer entry) throws IOException {
    byte[] encoded = new byte[Long.BYTES];
    entry.get(0, encoded);
    Files.write(
        directory.resolve("values-" + values.size() / VALUES_PER_FILE),
        encoded,
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
    values.add(entry.getLong(0));
    return encoded;
  }

  @Override
  public synchronized CompletableFuture<StateSnapshot> takeSnapshot() {
    snapshotCount++;
    List<StateSnapshot.FilePrefix> files = new ArrayList<>();
    for (int first = 0; first < values.size(); first += VALUES_PER_FILE) {
      long count = Math.min(VALUES_PER_FILE, values.size() - first);
      files.add(new StateSnapshot.FilePrefix("values-" + files.size(), count * Long.BYTES));
    }
    return CompletableFuture.completedFuture(
        new StateSnapshot(
            ByteBuffer.allocate(Integer.BYTES).putInt(values.hashCode()).array(), files));
  }

  @Override
  public void onLeadershipGained(long term) {
    assertThat(leader).isFalse();
    leader = true;
  }

  @Override
  public void onLeadershipLost() {
    assertThat(leader).isTrue();
    leader = false;
  }

  @Override
  public void close() {
    assertThat(leader).isFalse();
  }
}
