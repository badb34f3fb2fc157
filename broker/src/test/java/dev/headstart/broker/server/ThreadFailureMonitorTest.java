package dev.headstart.broker.server;

import static dev.headstart.broker.http.TestServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.task.EventThread;
import dev.headstart.core.task.LoopGuard;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ThreadFailureMonitorTest {
  private final AtomicLong nowNs = new AtomicLong();
  @AutoClose final ThreadFailureMonitor monitor = ThreadFailureMonitor.install(nowNs::get);

  @Test
  void oneFailedEventIsReportedUntilItExpires() throws InterruptedException {
    try (EventThread events = new EventThread()) {
      events.start("dispatcher", 10, nowMs -> {});
      assertThat(monitor.findRecentFailure()).isEmpty();

      events.submit(nowMs -> throwError());

      waitUntil(() -> monitor.findRecentFailure().isPresent());
      assertThat(monitor.findRecentFailure())
          .contains("its thread dispatcher failed with StackOverflowError");
      nowNs.addAndGet(ThreadFailureMonitor.VETO_DURATION_NS);
      assertThat(monitor.findRecentFailure()).isEmpty();
    }
  }

  @Test
  void failingPeriodicTaskIsNotCancelled() throws InterruptedException {
    ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    LoopGuard.scheduleRepeating(executor, 10, ThreadFailureMonitorTest::throwError);

    waitUntilReportedTwice();

    executor.shutdown();
    assertThat(executor.awaitTermination(30, TimeUnit.SECONDS)).isTrue();
  }

  @Test
  void loopThatCannotContinueIsReportedUntilItIsClosed() throws InterruptedException {
    AtomicBoolean isClosed = new AtomicBoolean();
    Thread thread =
        LoopGuard.createThread("feed", ThreadFailureMonitorTest::throwError, isClosed::get);
    thread.start();

    waitUntilReportedTwice();

    isClosed.set(true);
    thread.join();
    nowNs.addAndGet(ThreadFailureMonitor.VETO_DURATION_NS);
    assertThat(monitor.findRecentFailure()).isEmpty();
  }

  @Test
  void onlyAnOutOfMemoryErrorIsFatal() {
    LoopGuard.runGuarded(ThreadFailureMonitorTest::throwError);
    assertThat(monitor.getFatalFailure()).isNotDone();

    Error error = new OutOfMemoryError("injected by the test");
    LoopGuard.reportFailure(error);
    assertThat(monitor.getFatalFailure()).isCompletedWithValue(error);
  }

  private void waitUntilReportedTwice() throws InterruptedException {
    waitUntil(() -> monitor.findRecentFailure().isPresent());
    nowNs.addAndGet(ThreadFailureMonitor.VETO_DURATION_NS);
    waitUntil(() -> monitor.findRecentFailure().isPresent());
  }

  private static void throwError() {
    throw new StackOverflowError("injected by the test");
  }
}
