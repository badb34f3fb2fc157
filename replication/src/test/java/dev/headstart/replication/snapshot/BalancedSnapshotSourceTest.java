package dev.headstart.replication.snapshot;

import static dev.headstart.replication.snapshot.BalancedSnapshotSource.MAX_REQUESTS_PER_SOURCE;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.net.RemoteException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BalancedSnapshotSourceTest {
  private static final byte[] CHUNK = {1};

  private record RecordingSource(
      Function<String, CompletableFuture<byte[]>> responder, List<String> requestedNames)
      implements SnapshotSource {
    RecordingSource(Function<String, CompletableFuture<byte[]>> responder) {
      this(responder, new ArrayList<>());
    }

    @Override
    public CompletableFuture<byte[]> fetchManifest() {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<byte[]> fetchChunk(String name, long offsetBytes, int lengthBytes) {
      requestedNames.add(name);
      return responder.apply(name);
    }
  }

  private final CompletableFuture<byte[]> primaryResponse = new CompletableFuture<>();
  private final RecordingSource slowPrimary = new RecordingSource(name -> primaryResponse);

  @Test
  void theFasterSourceServesWhatTheSlowerOneCannotTake() {
    RecordingSource fast = new RecordingSource(name -> completedFuture(CHUNK));
    var chunks = fetchChunks(new BalancedSnapshotSource(List.of(slowPrimary, fast)), "file");

    assertThat(slowPrimary.requestedNames()).hasSize(MAX_REQUESTS_PER_SOURCE);
    assertThat(fast.requestedNames()).hasSize(chunks.size() - MAX_REQUESTS_PER_SOURCE);
    assertCompleteWithPrimary(chunks);
  }

  @Test
  void aSourceThatLacksOneFileServesTheNext() {
    RecordingSource other =
        new RecordingSource(
            name ->
                name.equals("newest")
                    ? failedFuture(new RemoteException("no chunk"))
                    : completedFuture(CHUNK));
    SnapshotSource balanced =
        new BalancedSnapshotSource(
            List.of(
                new RecordingSource(
                    name -> name.equals("newest") ? primaryResponse : new CompletableFuture<>()),
                other));

    assertCompleteWithPrimary(fetchChunks(balanced, "newest"));
    assertThat(other.requestedNames()).containsExactly("newest");
    assertThat(fetchChunks(balanced, "older")).anyMatch(CompletableFuture::isDone);
  }

  @Test
  void anUnreachableSourceDelaysOnlyTheFirstFiles() {
    RecordingSource unreachable =
        new RecordingSource(name -> failedFuture(new IOException("closed")));
    fetchFiles(unreachable, 10);

    assertThat(unreachable.requestedNames()).hasSize(BalancedSnapshotSource.MAX_UNANSWERED_FILES);
  }

  @Test
  void aWrappedRemoteExceptionDoesNotCountAsUnanswered() {
    RecordingSource empty =
        new RecordingSource(
            name -> failedFuture(new CompletionException(new RemoteException("no chunk"))));

    fetchFiles(empty, 10);

    assertThat(empty.requestedNames()).hasSize(10);
  }

  @Test
  void failsTheChunksThatNoSourceHas() {
    RecordingSource empty =
        new RecordingSource(name -> failedFuture(new RemoteException("no chunk")));
    var chunks = fetchChunks(new BalancedSnapshotSource(List.of(slowPrimary, empty)), "expired");

    primaryResponse.completeExceptionally(new RemoteException("no chunk"));
    assertThat(chunks).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  private static void fetchFiles(SnapshotSource secondary, int fileCount) {
    Map<String, CompletableFuture<byte[]>> responseByName = new HashMap<>();
    SnapshotSource balanced =
        new BalancedSnapshotSource(List.of(new RecordingSource(responseByName::get), secondary));
    for (int index = 0; index < fileCount; index++) {
      String name = "file" + index;
      responseByName.put(name, new CompletableFuture<>());
      var chunks = fetchChunks(balanced, name);
      responseByName.get(name).complete(CHUNK);
      assertThat(chunks).allSatisfy(chunk -> assertThat(chunk).isCompletedWithValue(CHUNK));
    }
  }

  private void assertCompleteWithPrimary(List<CompletableFuture<byte[]>> chunks) {
    primaryResponse.complete(CHUNK);
    assertThat(chunks).allSatisfy(chunk -> assertThat(chunk).isCompletedWithValue(CHUNK));
  }

  private static List<CompletableFuture<byte[]>> fetchChunks(SnapshotSource source, String name) {
    return IntStream.range(0, 16).mapToObj(offset -> source.fetchChunk(name, offset, 1)).toList();
  }
}
