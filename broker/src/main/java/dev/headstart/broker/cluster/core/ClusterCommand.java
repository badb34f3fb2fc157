package dev.headstart.broker.cluster.core;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** An operator's command that takes several rounds of polls. */
interface ClusterCommand {
  /**
   * Runs at each tick, and returns the reply once the command has ended.
   *
   * @throws InvalidInputException if the command cannot be carried out, and has changed nothing
   * @throws IOException if the outcome is unknown, and the command may be repeated
   */
  Optional<ClusterAction> advanceCommand(ClusterView view, TopologyTracker topology)
      throws IOException;

  CompletableFuture<?> getReply();
}
