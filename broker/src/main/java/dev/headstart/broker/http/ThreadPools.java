package dev.headstart.broker.http;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Creates the pools on which routes build and encode their responses. */
public final class ThreadPools {
  private ThreadPools() {}

  /** Idle threads end, so the pool needs no closing. Its users must bound their queued tasks. */
  public static Executor createIdleEndingPool(String name, int threadCount) {
    ThreadPoolExecutor threads =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory(name, true));
    threads.allowCoreThreadTimeOut(true);
    return threads;
  }
}
