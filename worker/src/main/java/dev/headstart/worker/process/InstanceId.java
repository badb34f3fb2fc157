package dev.headstart.worker.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * The name under which a provider knows a worker: {@code AGENT_NAME--WORKER_ID}, an RFC 1035 label
 * as GCE and Kubernetes require. The prefix keeps an agent from terminating the instances of other
 * agents in the same account, and the worker id names the cluster.
 */
public record InstanceId(String agentName, String workerId) {
  /** Worker ids become file names and command arguments. */
  public static final Pattern WORKER_ID = Pattern.compile("[a-z0-9][a-z0-9-]{0,127}");

  private static final String SEPARATOR = "--";
  private static final Pattern AGENT_NAME = Pattern.compile("[a-z][a-z0-9]*(-[a-z0-9]+)*");

  /** Leaves 33 of a label's 63 characters to the worker id. */
  private static final int MAX_AGENT_NAME_LENGTH = 28;

  /** Returns {@code agentId} if it can start a label, and otherwise a name with its hash. */
  public static String formatAgentName(String agentId) {
    return isAgentName(agentId)
        ? agentId
        : "agent-" + UUID.nameUUIDFromBytes(agentId.getBytes(UTF_8)).toString().substring(24);
  }

  public String format() {
    return agentName + SEPARATOR + workerId;
  }

  public static Optional<InstanceId> parse(String text) {
    String[] parts = text.split(SEPARATOR, 2);
    return parts.length == 2 && isAgentName(parts[0]) && WORKER_ID.matcher(parts[1]).matches()
        ? Optional.of(new InstanceId(parts[0], parts[1]))
        : Optional.empty();
  }

  private static boolean isAgentName(String text) {
    return text.length() <= MAX_AGENT_NAME_LENGTH && AGENT_NAME.matcher(text).matches();
  }
}
