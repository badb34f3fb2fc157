package dev.headstart.worker.process;

import dev.headstart.core.net.Connection;
import dev.headstart.core.net.SocketDialer;
import dev.headstart.core.task.RelayMessage;
import dev.headstart.core.task.TaskProtocol;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A worker that runs on a provider's instance, and that reaches its agent through the brokers. The
 * agent answers every status. The worker exits after about two minutes of unanswered ones; counting
 * them, rather than time, excludes the time for which the machine was suspended.
 *
 * <p>A machine that wakes from hibernation may have lost its connections without a reset, and a
 * heartbeat would take seconds to show that. So after a pause the worker connects again at once.
 */
public final class RemoteWorker implements AgentChannel {
  private static final int MAX_UNANSWERED_STATUSES = 115;

  private static final long POLL_INTERVAL_MS = 50;
  private static final long MIN_PAUSE_MS = 5000;

  private final InstanceId id;
  private final Supplier<List<Connection>> connections;
  private final LongSupplier wallClockMs;
  private final BlockingQueue<String> lines = new ArrayBlockingQueue<>(64);
  private final AtomicInteger unansweredStatuses = new AtomicInteger();

  RemoteWorker(InstanceId id, Supplier<List<Connection>> connections, LongSupplier wallClockMs) {
    this.id = id;
    this.connections = connections;
    this.wallClockMs = wallClockMs;
  }

  /** Never returns. */
  public static void run(InstanceId id, WorkerSettings settings) {
    BrokerLinks brokers = new BrokerLinks(new SocketDialer(settings.security()));
    RemoteWorker channel = new RemoteWorker(id, brokers::getConnections, System::currentTimeMillis);
    brokers
        .getHandlers()
        .onMessage(
            TaskProtocol.RELAY,
            (connection, payload) -> channel.receiveMessage(RelayMessage.decode(payload)));
    new Worker(id.workerId(), brokers, channel).run(settings);
  }

  @Override
  public @Nullable String readLine() throws InterruptedException {
    String line = null;
    while (line == null && unansweredStatuses.get() < MAX_UNANSWERED_STATUSES) {
      long startNs = System.nanoTime();
      long startMs = wallClockMs.getAsLong();
      line = lines.poll(POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
      // The monotonic clock stops during hibernation, and the wall clock may be corrected late.
      long elapsedMs =
          Math.max(
              TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs),
              wallClockMs.getAsLong() - startMs);
      if (elapsedMs >= MIN_PAUSE_MS) {
        connections.get().forEach(Connection::close);
      }
    }
    return line;
  }

  @Override
  public void writeLine(String line) {
    unansweredStatuses.incrementAndGet();
    byte[] payload = new RelayMessage(id.format(), id.agentName(), line).encode();
    connections.get().forEach(connection -> connection.send(TaskProtocol.RELAY, payload));
  }

  void receiveMessage(RelayMessage message) {
    unansweredStatuses.set(0);
    // A directive that does not fit is repeated after the next status.
    var unused = lines.offer(message.line());
  }
}
