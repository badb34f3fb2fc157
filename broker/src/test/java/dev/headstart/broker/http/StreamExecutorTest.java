package dev.headstart.broker.http;

import static dev.headstart.broker.http.TestServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class StreamExecutorTest {
  private final Semaphore permits = new Semaphore(0, true);
  private final List<String> slices = new CopyOnWriteArrayList<>();

  @Test
  void tasksStartWithoutAPermitAndThenAlternateOnOne() throws InterruptedException {
    startTask("a");
    waitUntil(() -> permits.getQueueLength() == 1);
    startTask("b");
    waitUntil(() -> permits.getQueueLength() == 2);
    assertThat(slices).containsExactly("a", "b");

    permits.release();
    waitUntil(() -> slices.size() == 6 && !permits.hasQueuedThreads());
    waitUntil(() -> permits.availablePermits() == 1);
    assertThat(slices).containsExactly("a", "b", "a", "b", "a", "b");
  }

  @Test
  void aTaskReleasesItsPermitWhileItQueuesInAnotherClass() throws InterruptedException {
    Semaphore catchUpPermits = new Semaphore(0, true);
    StreamExecutor executor = new StreamExecutor(permits);
    permits.release();
    executor.execute(
        () -> {
          executor.awaitTimeSlice(permits);
          slices.add("current");
          executor.awaitTimeSlice(catchUpPermits);
          slices.add("catch-up");
        });
    executor.shutdown();
    waitUntil(catchUpPermits::hasQueuedThreads);
    assertThat(slices).containsExactly("current");
    assertThat(permits.availablePermits()).isOne();

    catchUpPermits.release();
    waitUntil(() -> slices.size() == 2 && catchUpPermits.availablePermits() == 1);
  }

  private void startTask(String name) {
    StreamExecutor executor = new StreamExecutor(permits);
    var unused =
        executor.submit(
            () -> {
              for (int sliceIndex = 0; sliceIndex < 3; sliceIndex++) {
                slices.add(name);
                if (sliceIndex == 1) {
                  // The other task may be descheduled between its release and its next request.
                  waitUntil(permits::hasQueuedThreads);
                }
                TimeUnit.NANOSECONDS.sleep(2 * StreamExecutor.TIME_SLICE_NS);
                executor.renewTimeSlice();
              }
              return name;
            });
    executor.shutdown();
  }
}
