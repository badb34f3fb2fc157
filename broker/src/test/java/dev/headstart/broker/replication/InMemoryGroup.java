package dev.headstart.broker.replication;

import dev.headstart.replication.FileEraser;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.NotLeaderException;
import dev.headstart.replication.ReplicatedGroup;
import dev.headstart.replication.ReplicatedStateMachine;
import dev.headstart.replication.StateFiles;
import dev.headstart.replication.StateMachineFactory;
import dev.headstart.replication.StateSnapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;

/** A single replica whose snapshots, restarts and elections are triggered by the test. */
public final class InMemoryGroup implements ReplicatedGroup {
  private record Entry(long term, long index, ByteBuffer data) {}

  private interface Action {
    void run() throws IOException;
  }

  private final GroupId id;
  private final Path directory;
  private final StateMachineFactory factory;
  private final ExecutorService executor = Executors.newSingleThreadExecutor();
  private final List<Entry> entriesAfterSnapshot = new ArrayList<>();
  private Optional<StateSnapshot> snapshot = Optional.empty();
  private ReplicatedStateMachine stateMachine;
  private long lastIndex;
  private volatile long term;
  private volatile CompletableFuture<Void> barrierGate = CompletableFuture.completedFuture(null);
  private volatile boolean leader;

  InMemoryGroup(GroupId id, Path directory, StateMachineFactory factory) {
    this.id = id;
    this.directory = directory;
    this.factory = factory;
  }

  /** Takes a snapshot and deletes the files that it no longer lists. */
  public void takeSnapshot() {
    runAndWait(
        () -> {
          List<String> names = StateFiles.listFileNames(directory);
          StateSnapshot next = stateMachine.takeSnapshot().join();
          StateFiles.deleteDropped(
              directory, names, next.files(), FileEraser.forCommittedDecision());
          snapshot = Optional.of(next);
          entriesAfterSnapshot.clear();
        });
  }

  /** Reopens the state machine from the last snapshot, replays the log and leads a new term. */
  public void restart() {
    loseLeadership();
    runAndWait(
        () -> {
          if (stateMachine != null) {
            stateMachine.close();
          }
          StateFiles.truncateTo(directory, getSnapshotFiles(), FileEraser.forCommittedDecision());
          stateMachine = factory.open(this, directory, snapshot);
          for (Entry entry : entriesAfterSnapshot) {
            stateMachine.apply(entry.term(), entry.index(), entry.data().asReadOnlyBuffer());
          }
        });
    gainLeadership();
  }

  public void gainLeadership() {
    runAndWait(
        () -> {
          long nextTerm = term + 1;
          term = nextTerm;
          leader = true;
          stateMachine.onLeadershipGained(nextTerm);
        });
  }

  public void loseLeadership() {
    runAndWait(
        () -> {
          if (leader) {
            leader = false;
            stateMachine.onLeadershipLost();
          }
        });
  }

  @Override
  public GroupId getId() {
    return id;
  }

  @Override
  public CompletableFuture<byte[]> append(byte[] data, Duration timeout) {
    return submit(
        () -> {
          if (!leader) {
            throw new NotLeaderException(id);
          }
          lastIndex += 2; // A real log has internal entries between the applied ones.
          Entry entry = new Entry(term, lastIndex, ByteBuffer.wrap(data));
          entriesAfterSnapshot.add(entry);
          return stateMachine.apply(entry.term(), entry.index(), entry.data().asReadOnlyBuffer());
        });
  }

  @Override
  public CompletableFuture<Void> awaitReadBarrier(Duration timeout) {
    return barrierGate.thenCompose(opened -> submit(() -> null));
  }

  @Override
  public CompletableFuture<Void> awaitMajorityContact() {
    return barrierGate.copy();
  }

  /** Delays every read barrier and every contact with the majority until {@code gate} completes. */
  public void setBarrierGate(CompletableFuture<Void> gate) {
    barrierGate = gate;
  }

  @Override
  public boolean isLeader() {
    return leader;
  }

  @Override
  public long getTerm() {
    return term;
  }

  @Override
  public boolean isCaughtUp() {
    return leader;
  }

  @Override
  public CompletableFuture<Void> repairFile(String name) {
    return CompletableFuture.failedFuture(new IOException("no other replica holds " + name));
  }

  void close() {
    loseLeadership();
    runAndWait(() -> stateMachine.close());
    executor.shutdown();
  }

  private List<StateSnapshot.FilePrefix> getSnapshotFiles() {
    return snapshot.map(StateSnapshot::files).orElse(List.of());
  }

  private void runAndWait(Action action) {
    submit(
            () -> {
              action.run();
              return null;
            })
        .join();
  }

  private <T> CompletableFuture<T> submit(Callable<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    try {
      executor.execute(
          () -> {
            try {
              result.complete(task.call());
            } catch (Throwable failure) {
              result.completeExceptionally(failure);
            }
          });
    } catch (RejectedExecutionException closed) {
      result.completeExceptionally(new NotLeaderException(id));
    }
    return result;
  }
}
