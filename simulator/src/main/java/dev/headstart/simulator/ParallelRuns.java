package dev.headstart.simulator;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs independent simulations on a bounded number of threads. */
public final class ParallelRuns {
  private ParallelRuns() {}

  /**
   * Applies {@code function} to each input, and passes the results to {@code consumer} in input
   * order.
   */
  public static <T, R> void runInOrder(
      List<T> inputs, int threadCount, Function<T, R> function, Consumer<R> consumer) {
    ExecutorService executor = Executors.newFixedThreadPool(threadCount);
    try {
      List<CompletableFuture<R>> results =
          inputs.stream()
              .map(input -> CompletableFuture.supplyAsync(() -> function.apply(input), executor))
              .toList();
      results.forEach(result -> consumer.accept(result.join()));
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    } finally {
      executor.shutdownNow();
    }
  }
}
