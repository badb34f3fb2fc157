package dev.headstart.replication.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaMemoryTest extends RaftTestBase {
  @Test
  void reportsAnOutOfMemoryErrorAtStartAsUncaught(@TempDir Path replicaDirectory) {
    Error error = new OutOfMemoryError("injected by the test");
    CompletableFuture<Throwable> reported = new CompletableFuture<>();
    var previousHandler = Thread.getDefaultUncaughtExceptionHandler();
    Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> reported.complete(failure));
    group.points.runOnceAt(
        ".*: start (as|with) .*",
        () -> {
          throw error;
        });
    try (ScriptedReplica replica = new ScriptedReplica(replicaDirectory, false, null)) {
      replica.appendEntry(1, 0, 0);

      assertThat(reported).isCompletedWithValue(error);
    } finally {
      Thread.setDefaultUncaughtExceptionHandler(previousHandler);
    }
  }
}
