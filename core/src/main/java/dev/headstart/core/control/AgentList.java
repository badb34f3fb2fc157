package dev.headstart.core.control;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The body of {@code GET /v1/admin/agents}: the agents that report to one broker, by id. */
public record AgentList(List<Item> agents) {
  /**
   * One agent.
   *
   * @param hot includes the workers that are being suspended or terminated
   * @param starting the workers that are being launched or resumed
   * @param drainRefusal why the controller has ended the latest drain, if it has
   */
  public record Item(
      String id,
      int slots,
      int hot,
      int warm,
      int starting,
      boolean draining,
      @Nullable String drainRefusal) {
    public static Item fromReport(AgentReport report) {
      int warmCount = countWorkers(report, WorkerState.WARM);
      int startingCount =
          countWorkers(report, WorkerState.STARTING) + countWorkers(report, WorkerState.RESUMING);
      return new Item(
          report.agentId(),
          report.slots(),
          report.workers().size() - warmCount - startingCount,
          warmCount,
          startingCount,
          report.drain().isDraining(),
          report.drain().refusal());
    }

    public int getWorkerCount() {
      return hot + warm + starting;
    }

    private static int countWorkers(AgentReport report, WorkerState state) {
      return (int) report.workers().stream().filter(worker -> worker.state() == state).count();
    }
  }

  public Optional<Item> findAgent(String id) {
    return agents.stream().filter(agent -> agent.id().equals(id)).findAny();
  }
}
