package dev.headstart.worker.process;

import dev.headstart.core.net.SocketDialer;
import dev.headstart.core.task.RelayMessage;
import dev.headstart.core.task.TaskProtocol;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A worker that an operator's command started, and that reaches its agent through the brokers. The
 * agent answers every status. The worker exits after about two minutes of unanswered ones; counting
 * them, rather than time, excludes the time for which the machine was suspended.
 */
public final class RemoteWorker implements AgentChannel {
  private static final int MAX_UNANSWERED_STATUSES = 115;

  private final InstanceId id;
  private final BrokerLinks brokers;
  private final BlockingQueue<String> lines = new ArrayBlockingQueue<>(64);
  private final AtomicInteger unansweredStatuses = new AtomicInteger();

  private RemoteWorker(InstanceId id, BrokerLinks brokers) {
    this.id = id;
    this.brokers = brokers;
  }

  /** Never returns. */
  public static void run(InstanceId id, WorkerSettings settings) {
    BrokerLinks brokers = new BrokerLinks(new SocketDialer(settings.security()));
    RemoteWorker channel = new RemoteWorker(id, brokers);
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
      line = lines.poll(1, TimeUnit.SECONDS);
    }
    return line;
  }

  @Override
  public void writeLine(String line) {
    unansweredStatuses.incrementAndGet();
    brokers.broadcastMessage(
        TaskProtocol.RELAY, new RelayMessage(id.format(), id.agentId(), line).encode());
  }

  private void receiveMessage(RelayMessage message) {
    unansweredStatuses.set(0);
    // A directive that does not fit is repeated after the next status.
    var unused = lines.offer(message.line());
  }
}
