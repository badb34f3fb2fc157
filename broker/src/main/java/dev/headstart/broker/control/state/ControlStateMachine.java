package dev.headstart.broker.control.state;

import dev.headstart.core.control.LogPosition;
import dev.headstart.replication.ReplicatedStateMachine;
import dev.headstart.replication.StateSnapshot;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One replica of the control log. It holds no files: a snapshot is the encoded state. */
public final class ControlStateMachine implements ReplicatedStateMachine {
  /** Receives the replica's changes, in order, on a replication thread. It must not block. */
  public interface Listener {
    void onStateChanged(ControlState state);

    void onLeadershipGained(long epoch);

    void onLeadershipLost();

    void onClosed();
  }

  private final Listener listener;
  private ControlState state;

  public ControlStateMachine(Optional<StateSnapshot> snapshot, Listener listener) {
    this.listener = listener;
    state =
        snapshot
            .map(saved -> ControlCodec.decodeValue(saved.checkpoint(), ControlState.class))
            .orElse(ControlState.INITIAL);
    listener.onStateChanged(state);
  }

  @Override
  public byte[] apply(long term, long index, ByteBuffer entry) {
    byte[] bytes = new byte[entry.remaining()];
    entry.duplicate().get(bytes);
    state =
        state.applyEntry(
            ControlCodec.decodeValue(bytes, ControlEntry.class), new LogPosition(term, index));
    listener.onStateChanged(state);
    return new byte[0];
  }

  @Override
  public CompletableFuture<StateSnapshot> takeSnapshot() {
    return CompletableFuture.completedFuture(
        new StateSnapshot(ControlCodec.encodeValue(state), List.of()));
  }

  @Override
  public void onLeadershipGained(long term) {
    listener.onLeadershipGained(term);
  }

  @Override
  public void onLeadershipLost() {
    listener.onLeadershipLost();
  }

  @Override
  public void close() {
    listener.onClosed();
  }
}
