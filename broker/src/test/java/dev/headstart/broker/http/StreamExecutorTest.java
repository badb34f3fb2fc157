package dev.headstart.broker.http;

import static dev.headstart.broker.http.TestServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.http.BodySink.Backlog;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StreamExecutorTest {
  private final TimeSliceScheduler scheduler = new TimeSliceScheduler(1);
  private final List<String> slices = new CopyOnWriteArrayList<>();

  @BeforeEach
  void occupyTheOnlyCore() {
    scheduler.acquireCore(Backlog.NONE, null);
  }

  @Test
  void currentStreamsAlternateOnOneCore() throws InterruptedException {
    startStream("a", 0, 3);
    startStream("b", 0, 3);
    assertThat(slices).isEmpty();

    assertThat(runSlices(6)).isEqualTo("ababab");
  }

  @Test
  void theCurrentStreamThatIsFurthestBehindGetsHalfOfTheSlices() throws InterruptedException {
    startStream("a", 10, 2);
    startStream("b", 20, 2);
    startStream("c", 900, 3);

    assertThat(runSlices(7)).isEqualTo("acbcacb");
  }

  @Test
  void aCurrentStreamGetsSevenOfEightSlices() throws InterruptedException {
    startStream("b", 5000, 3);
    startStream("a", 0, 15);

    assertThat(runSlices(18)).isEqualTo("aaaaaaabaaaaaaabab");
  }

  @Test
  void theStreamThatIsLeastBehindGetsHalfOfTheSlicesAndNoneStarves() throws InterruptedException {
    startStream("c", 30_000, 2);
    startStream("b", 20_000, 2);
    startStream("a", 10_000, 3);

    assertThat(runSlices(7)).isEqualTo("acabacb");
  }

  @Test
  void streamsThatCatchUpLeaveACoreIdleOnlyWhileACurrentOneIsBehind() throws InterruptedException {
    TimeSliceScheduler twoCores = new TimeSliceScheduler(2);
    Backlog behind = new Backlog(1000, false);
    Backlog catchingUp = new Backlog(9000, true);
    twoCores.acquireCore(behind, null);
    twoCores.releaseCore(behind);
    twoCores.acquireCore(catchingUp, null);

    // The two take turns on one core, and the last slice ends only once both hold a core.
    CountDownLatch bothRunning = new CountDownLatch(2);
    AtomicInteger sliceCount = new AtomicInteger();
    Runnable runSlices =
        () -> {
          while (sliceCount.incrementAndGet() < TimeSliceScheduler.YIELDING_SLICE_COUNT) {
            twoCores.acquireCore(catchingUp, catchingUp);
          }
          bothRunning.countDown();
        };
    var unused =
        CompletableFuture.runAsync(
            () -> {
              twoCores.acquireCore(catchingUp, null);
              runSlices.run();
            });
    waitUntil(() -> twoCores.getWaiterCount() == 1);
    assertThat(sliceCount).hasValue(0);

    runSlices.run();
    bothRunning.await();
    assertThat(twoCores.getWaiterCount()).isZero();
  }

  @Test
  void aTaskStartsWithoutACoreAndQueuesAfterItsFirstSlice() throws InterruptedException {
    StreamExecutor executor = new StreamExecutor(scheduler);
    var unused =
        executor.submit(
            () -> {
              useSlice("a");
              executor.renewTimeSlice();
              return slices.add("b");
            });
    executor.shutdown();
    waitUntil(() -> scheduler.getWaiterCount() == 1);
    assertThat(slices).containsExactly("a");

    assertThat(runSlices(2)).isEqualTo("ab");
  }

  private String runSlices(int sliceCount) throws InterruptedException {
    scheduler.releaseCore(Backlog.NONE);
    waitUntil(() -> slices.size() == sliceCount);
    scheduler.acquireCore(Backlog.NONE, null); // Returns only if the streams released it.
    return String.join("", slices);
  }

  private void startStream(String name, long backlogMs, int sliceCount)
      throws InterruptedException {
    int waiterCount = scheduler.getWaiterCount();
    StreamExecutor executor = new StreamExecutor(scheduler);
    var unused =
        executor.submit(
            () -> {
              for (int sliceIndex = 0; sliceIndex < sliceCount; sliceIndex++) {
                executor.awaitTimeSlice(new Backlog(backlogMs, backlogMs > 4000));
                useSlice(name);
              }
              return name;
            });
    executor.shutdown();
    waitUntil(() -> scheduler.getWaiterCount() > waiterCount);
  }

  private void useSlice(String name) throws InterruptedException {
    slices.add(name);
    TimeUnit.NANOSECONDS.sleep(2 * StreamExecutor.TIME_SLICE_NS);
  }
}
