package dev.headstart.worker.process;

import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The name under which an operator's commands know a worker: {@code AGENT_ID.WORKER_ID}. The prefix
 * keeps an agent from terminating the instances of other agents and clusters in the same account.
 */
public record InstanceId(String agentId, String workerId) {
  /** Worker ids become file names and command arguments. */
  public static final Pattern WORKER_ID = Pattern.compile("[a-z0-9][a-z0-9-]{0,127}");

  public String format() {
    return agentId + "." + workerId;
  }

  public static Optional<InstanceId> parse(String text) {
    int separatorIndex = text.lastIndexOf('.');
    String workerId = text.substring(separatorIndex + 1);
    return separatorIndex > 0 && WORKER_ID.matcher(workerId).matches()
        ? Optional.of(new InstanceId(text.substring(0, separatorIndex), workerId))
        : Optional.empty();
  }
}
