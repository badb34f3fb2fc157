package dev.headstart.cli;

import dev.headstart.cli.common.NodeLifecycle;
import dev.headstart.cli.common.NodeOptions;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.worker.agent.Agent;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(name = "agent", description = "Runs one agent, which starts and stops workers.")
final class AgentNodeCommand implements Callable<Integer> {
  @Mixin NodeOptions nodeOptions = new NodeOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    HeadstartConfig config = nodeOptions.prepareNode();
    Agent agent = Agent.start(config);
    NodeLifecycle.runUntilStopped(
        () -> {
          try (agent) {
            agent.drainWorkers(config.agent().stopTimeout());
          }
        });
    return ExitCode.OK;
  }
}
