package dev.headstart.cli;

import dev.headstart.cli.common.ConfigOptions;
import dev.headstart.cli.common.NodeOptions;
import dev.headstart.core.InvalidInputException;
import dev.headstart.worker.process.InstanceId;
import dev.headstart.worker.process.RemoteWorker;
import dev.headstart.worker.process.WorkerSettings;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "worker",
    description = "Runs one worker on an instance that an agent's provisioner created.")
final class WorkerNodeCommand implements Runnable {
  @Mixin ConfigOptions configOptions = new ConfigOptions();

  @Option(
      names = "--instance-id",
      required = true,
      paramLabel = "ID",
      description = "The id that the launch command received.")
  String instanceId = "";

  @Override
  public void run() {
    InstanceId id =
        InstanceId.parse(instanceId)
            .orElseThrow(
                () ->
                    new InvalidInputException(
                        "--instance-id must be AGENT_NAME--WORKER_ID, found '" + instanceId + "'"));
    RemoteWorker.run(
        id, WorkerSettings.fromConfig(NodeOptions.prepareLogging(configOptions.loadConfig())));
  }
}
