package dev.headstart.replication.snapshot;

import dev.headstart.core.Failures;
import dev.headstart.core.net.RemoteException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One replica's snapshot, whose chunks come from whichever replica answers sooner. Files are a
 * function of the log, so all replicas hold the same bytes, and the rates of their links add up. A
 * chunk that another replica cannot supply comes from the primary. Thread-safe; the caller bounds
 * its pending requests.
 */
public final class BalancedSnapshotSource implements SnapshotSource {
  static final int MAX_REQUESTS_PER_SOURCE = 4;

  /** A frozen source delays each file by seconds, but one failure may be a mere reconnection. */
  static final int MAX_UNANSWERED_FILES = 3;

  private record Request(
      String name, long offsetBytes, int lengthBytes, CompletableFuture<byte[]> chunk) {
    CompletableFuture<byte[]> sendTo(SnapshotSource source) {
      return source.fetchChunk(name, offsetBytes, lengthBytes);
    }
  }

  private static final class SourceState {
    private final SnapshotSource source;
    private int requestCount;
    private @Nullable String failedName;
    private int unansweredFileCount;

    SourceState(SnapshotSource source) {
      this.source = source;
    }

    boolean acceptsRequest(Request request) {
      return requestCount < MAX_REQUESTS_PER_SOURCE
          && unansweredFileCount < MAX_UNANSWERED_FILES
          && !request.name().equals(failedName);
    }
  }

  private final SnapshotSource primary;
  private final List<SourceState> sources;
  private final Queue<Request> queue = new ArrayDeque<>();

  /** The first of {@code sources} is the primary, which supplies the manifest. */
  public BalancedSnapshotSource(List<? extends SnapshotSource> sources) {
    this.primary = sources.get(0);
    this.sources = sources.stream().map(SourceState::new).toList();
  }

  @Override
  public CompletableFuture<byte[]> fetchManifest() {
    return primary.fetchManifest();
  }

  @Override
  public synchronized CompletableFuture<byte[]> fetchChunk(
      String name, long offsetBytes, int lengthBytes) {
    Request request = new Request(name, offsetBytes, lengthBytes, new CompletableFuture<>());
    queue.add(request);
    sendQueuedRequests();
    return request.chunk();
  }

  @Override
  public String toString() {
    return primary.toString();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // handleResponse passes a failure on.
  private void sendQueuedRequests() {
    while (!queue.isEmpty()) {
      Optional<SourceState> available =
          sources.stream().filter(state -> state.acceptsRequest(queue.element())).findFirst();
      if (available.isEmpty()) {
        return;
      }
      SourceState state = available.get();
      Request request = queue.remove();
      state.requestCount++;
      request
          .sendTo(state.source)
          .whenComplete((bytes, failure) -> handleResponse(state, request, bytes, failure));
    }
  }

  private synchronized void handleResponse(
      SourceState state, Request request, byte[] bytes, @Nullable Throwable failure) {
    state.requestCount--;
    if (failure == null) {
      request.chunk().complete(bytes);
    } else if (state.source.equals(primary)) {
      request.chunk().completeExceptionally(failure);
    } else {
      if (!(Failures.unwrapFailure(failure) instanceof RemoteException)
          && !request.name().equals(state.failedName)) {
        state.unansweredFileCount++;
      }
      state.failedName = request.name();
      queue.add(request);
    }
    sendQueuedRequests();
  }
}
