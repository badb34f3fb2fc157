package dev.headstart.cli;

import dev.headstart.broker.Broker;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "broker", description = "Runs one broker.")
final class BrokerCommand implements Callable<Integer> {
  @Mixin NodeOptions nodeOptions = new NodeOptions();

  @Option(
      names = "--id",
      required = true,
      paramLabel = "ID",
      description = "This broker's id in cluster.brokers.")
  int brokerId;

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeLifecycle.runUntilStopped(Broker.start(nodeOptions.loadConfig(), brokerId));
    return ExitCode.OK;
  }
}
