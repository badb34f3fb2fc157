package dev.headstart.cli.membership;

import static java.util.Objects.requireNonNull;

import dev.headstart.cli.client.ClientOptions;
import dev.headstart.client.Role;
import dev.headstart.core.membership.ClusterLayout;
import dev.headstart.core.membership.MoveProgress;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The admin routes, as the membership commands call them. */
final class AdminClient {
  static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(8);
  private static final long POLL_INTERVAL_MS = 500;

  @Mixin ClientOptions clientOptions = new ClientOptions();

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description =
          "How long to wait for moves (default: 1h). They continue after the command ends.")
  Duration timeout = Duration.ofHours(1);

  ClusterLayout getLayout() throws IOException {
    return sendCommand("GET", "cluster", null);
  }

  MoveProgress getProgress() throws IOException {
    return clientOptions.requestJson(
        Role.ADMIN, "GET", "/v1/admin/progress", null, ATTEMPT_TIMEOUT, MoveProgress.class);
  }

  /** Like {@link #waitUntilDone}, and also prints the time that remains. */
  ClusterLayout waitForMoves(BiFunction<ClusterLayout, MoveProgress, List<String>> findPending)
      throws IOException, InterruptedException {
    ProgressPrinter printer = new ProgressPrinter();
    AtomicReference<MoveProgress> progress = new AtomicReference<>();
    return waitUntilDone(
        () -> {
          MoveProgress latest = getProgress();
          progress.set(latest);
          printer.printProgress(latest, System.nanoTime() / 1_000_000);
          return getLayout();
        },
        layout -> findPending.apply(layout, requireNonNull(progress.get())));
  }

  ClusterLayout sendCommand(String method, String path, @Nullable Object body) throws IOException {
    return clientOptions.requestJson(
        Role.ADMIN, method, "/v1/admin/" + path, body, ATTEMPT_TIMEOUT, ClusterLayout.class);
  }

  /** A request that returns the layout. */
  interface LayoutRequest {
    ClusterLayout sendRequest() throws IOException;
  }

  ClusterLayout waitUntilDone(Function<ClusterLayout, List<String>> findPending)
      throws IOException, InterruptedException {
    return waitUntilDone(this::getLayout, findPending);
  }

  /**
   * Repeats {@code request} until {@code findPending} returns nothing, and prints what is pending
   * when that changes.
   */
  ClusterLayout waitUntilDone(
      LayoutRequest request, Function<ClusterLayout, List<String>> findPending)
      throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    List<String> printed = List.of();
    while (true) {
      ClusterLayout layout = request.sendRequest();
      List<String> pending = findPending.apply(layout);
      if (pending.isEmpty()) {
        // The next request can go to another broker, whose view is up to one exchange older.
        Thread.sleep(2 * POLL_INTERVAL_MS);
        return layout;
      }
      if (Duration.ofNanos(System.nanoTime() - startNs).compareTo(timeout) >= 0) {
        throw new IOException("--timeout passed while waiting for " + String.join(", ", pending));
      }
      if (!pending.equals(printed)) {
        System.out.println("Waiting for " + String.join(", ", pending));
        printed = pending;
      }
      Thread.sleep(POLL_INTERVAL_MS);
    }
  }
}
