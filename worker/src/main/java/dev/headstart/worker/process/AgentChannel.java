package dev.headstart.worker.process;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A worker's line-based channel to its agent. The agent sends {@link WorkerDirective} lines and
 * broker lists; the worker sends {@link WorkerStatus} lines.
 */
public interface AgentChannel {
  /** Precedes a {@code BrokerList}, which tells a resumed worker of brokers added meanwhile. */
  String BROKERS_PREFIX = "brokers ";

  /** Waits for the next line. Returns null when the agent has exited or stopped responding. */
  @Nullable String readLine() throws IOException, InterruptedException;

  void writeLine(String line);
}
