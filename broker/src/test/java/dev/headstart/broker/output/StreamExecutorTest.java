package dev.headstart.broker.output;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class StreamExecutorTest {
  private final Queue<Runnable> poolTasks = new ArrayDeque<>();
  private final StreamPool pool = new StreamPool(poolTasks::add);
  private final StringBuilder slices = new StringBuilder();

  @Test
  void currentStreamsAlternateOnOneThread() {
    startStream("a", 0, 3);
    startStream("b", 0, 3);

    assertThat(runSlices()).isEqualTo("ababab");
  }

  @Test
  void theCurrentStreamThatIsFurthestBehindGetsHalfOfTheSlices() {
    startStream("a", 10, 2);
    startStream("b", 20, 2);
    startStream("c", 900, 3);

    assertThat(runSlices()).isEqualTo("cacbcab");
  }

  @Test
  void aCurrentStreamGetsSevenOfEightSlices() {
    startStream("b", 5000, 3);
    startStream("a", 0, 15);

    assertThat(runSlices()).isEqualTo("aaaaaaabaaaaaaabab");
  }

  @Test
  void theStreamThatIsLeastBehindGetsHalfOfTheSlicesAndNoneStarves() {
    startStream("c", 30_000, 2);
    startStream("b", 20_000, 2);
    startStream("a", 10_000, 3);

    assertThat(runSlices()).isEqualTo("acabacb");
  }

  @Test
  void aStreamOccupiesOneThreadAndRunsItsTasksInOrder() {
    StreamExecutor executor = new StreamExecutor(pool);
    executor.execute(
        () -> {
          executor.execute(() -> slices.append("c"));
          slices.append(poolTasks.size());
        });
    executor.execute(() -> slices.append("b"));

    assertThat(poolTasks).hasSize(1);
    assertThat(runSlices()).isEqualTo("0bc");
  }

  @Test
  void aConcurrentTaskIsDiscardedUnlessOnlyALowerClassIsWaiting() {
    StreamExecutor catchingUp = startStream("b", 5000, 1);
    StreamExecutor current = new StreamExecutor(pool);
    catchingUp.executeConcurrently(() -> slices.append("x"));
    current.executeConcurrently(() -> slices.append("a"));
    current.executeConcurrently(() -> slices.append("y"));

    assertThat(runSlices()).isEqualTo("ab");
  }

  private String runSlices() {
    while (!poolTasks.isEmpty()) {
      poolTasks.remove().run();
    }
    return slices.toString();
  }

  private StreamExecutor startStream(String name, long ageMs, int sliceCount) {
    StreamExecutor executor = new StreamExecutor(pool);
    executor.setBacklog(new CatchUpTracker().recordRead(0, ageMs));
    queueSlices(executor, name, sliceCount);
    return executor;
  }

  private void queueSlices(StreamExecutor executor, String name, int sliceCount) {
    if (sliceCount > 0) {
      executor.execute(
          () -> {
            slices.append(name);
            queueSlices(executor, name, sliceCount - 1);
          });
    }
  }
}
