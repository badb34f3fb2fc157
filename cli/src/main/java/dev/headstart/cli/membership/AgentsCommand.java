package dev.headstart.cli.membership;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.cli.client.ClientOptions;
import dev.headstart.client.Role;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.control.AgentList;
import dev.headstart.core.control.AgentReport;
import java.io.IOException;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Moves the workers off an agent while the cluster runs. */
@Command(name = "agents", description = "Lists and drains agents.")
public final class AgentsCommand {
  private static final long POLL_INTERVAL_MS = 500;

  /** A broker that has just started knows no agent yet. */
  private static final int MAX_ABSENT_POLL_COUNT = 6;

  @Command(name = "list", description = "Prints the connected agents and their workers.")
  void listAgents(@Mixin ClientOptions clientOptions) throws IOException {
    for (AgentList.Item agent : fetchAgents(clientOptions).agents()) {
      System.out.printf(
          "%s: %d slots, %s%s%n",
          agent.id(), agent.slots(), describeWorkers(agent), agent.draining() ? ", draining" : "");
    }
  }

  @Command(
      name = "drain",
      description =
          "Returns once an agent's workers have been replaced on other agents. It gets no new ones until it restarts.")
  void drainAgent(
      @Parameters(paramLabel = "ID") String id,
      @Option(
              names = "--force",
              description =
                  "If the other agents lack slots, replaces the workers that fit, and ends the rest outside a burst.")
          boolean force,
      @Mixin AdminClient admin)
      throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    if (findAgent(admin.clientOptions, id).isEmpty()) {
      throw new InvalidInputException(
          "no agent '" + id + "' is connected; see 'headstart agents list'");
    }
    changeDrain(admin.clientOptions, "POST", id, "?force=" + force);
    String printed = "";
    while (true) {
      Thread.sleep(POLL_INTERVAL_MS);
      AgentList.Item agent =
          findAgent(admin.clientOptions, id)
              .orElseThrow(
                  () -> new IOException("agent " + id + " has disconnected during its drain"));
      if (!agent.draining()) {
        throw new IOException(
            agent.drainRefusal() == null
                ? "the drain of agent "
                    + id
                    + " has ended, by a restart or by 'headstart agents undrain'"
                : "agent %s keeps its workers: %s. Add an agent, or pass --force"
                    .formatted(id, agent.drainRefusal()));
      } else if (agent.getWorkerCount() == 0) {
        // The next command may ask a broker that has not had the other agents' latest reports.
        Thread.sleep(AgentReport.INTERVAL.toMillis());
        System.out.println("Agent " + id + " has no workers, and gets none until it restarts.");
        return;
      } else if (Duration.ofNanos(System.nanoTime() - startNs).compareTo(admin.timeout) >= 0) {
        throw new IOException(
            "--timeout passed while agent "
                + id
                + " still has "
                + describeWorkers(agent)
                + ". The drain continues. 'headstart status' shows whether launches are failing");
      } else if (!describeWorkers(agent).equals(printed)) {
        printed = describeWorkers(agent);
        System.out.println("Waiting for the replacements of " + printed);
      }
    }
  }

  @Command(name = "undrain", description = "Ends an agent's drain, so that it gets workers again.")
  void undrainAgent(@Parameters(paramLabel = "ID") String id, @Mixin ClientOptions clientOptions)
      throws IOException {
    if (changeDrain(clientOptions, "DELETE", id, "").draining()) {
      throw new IOException("agent " + id + " is stopping, so its drain continues");
    }
    System.out.println("Agent " + id + " can get workers.");
  }

  private static Optional<AgentList.Item> findAgent(ClientOptions clientOptions, String id)
      throws IOException, InterruptedException {
    for (int pollCount = 1; ; pollCount++) {
      Optional<AgentList.Item> agent = fetchAgents(clientOptions).findAgent(id);
      if (agent.isPresent() || pollCount == MAX_ABSENT_POLL_COUNT) {
        return agent;
      }
      Thread.sleep(POLL_INTERVAL_MS);
    }
  }

  private static AgentList fetchAgents(ClientOptions clientOptions) throws IOException {
    return clientOptions.requestJson(
        Role.ADMIN, "GET", "/v1/admin/agents", null, AdminClient.ATTEMPT_TIMEOUT, AgentList.class);
  }

  private static AgentList.Item changeDrain(
      ClientOptions clientOptions, String method, String id, String query) throws IOException {
    return clientOptions.requestJson(
        Role.ADMIN,
        method,
        "/v1/admin/agents/" + URLEncoder.encode(id, UTF_8) + "/drain" + query,
        null,
        AdminClient.ATTEMPT_TIMEOUT,
        AgentList.Item.class);
  }

  private static String describeWorkers(AgentList.Item agent) {
    return "%d hot, %d warm and %d starting workers"
        .formatted(agent.hot(), agent.warm(), agent.starting());
  }
}
