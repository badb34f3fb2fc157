package dev.headstart.benchmarks.launcher;

import dev.headstart.benchmarks.cluster.BurstCommand;
import dev.headstart.benchmarks.cluster.ClientCommand;
import dev.headstart.benchmarks.cluster.FollowersCommand;
import dev.headstart.benchmarks.cluster.IdleCommand;
import dev.headstart.benchmarks.cluster.IngestCommand;
import dev.headstart.benchmarks.cluster.KeysCommand;
import dev.headstart.benchmarks.cluster.LimitCommand;
import dev.headstart.benchmarks.cluster.ReadersCommand;
import dev.headstart.benchmarks.cluster.RetentionCommand;
import dev.headstart.benchmarks.cluster.SimulatorCommand;
import dev.headstart.benchmarks.control.ControllerCommand;
import dev.headstart.benchmarks.dispatch.DispatchCommand;
import dev.headstart.benchmarks.kafka.ConnectCommand;
import dev.headstart.benchmarks.kafka.KafkaCommand;
import dev.headstart.benchmarks.kafka.LogCommand;
import dev.headstart.benchmarks.stage.StagesCommand;
import dev.headstart.cli.Main;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The {@code bin/benchmark} command. Each benchmark prints its figure last. */
@Command(
    name = "benchmark",
    description = "Runs one benchmark on this machine.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    subcommands = {
      DispatchCommand.class,
      BurstCommand.class,
      LimitCommand.class,
      KeysCommand.class,
      IdleCommand.class,
      ClientCommand.class,
      IngestCommand.class,
      ReadersCommand.class,
      FollowersCommand.class,
      KafkaCommand.class,
      LogCommand.class,
      ConnectCommand.class,
      FailoverCommand.class,
      RetentionCommand.class,
      SimulatorCommand.class,
      StagesCommand.class,
      ControllerCommand.class,
    })
public final class BenchmarkMain {
  private BenchmarkMain() {}

  public static void main(String[] arguments) {
    System.exit(Main.createCommandLine(new BenchmarkMain()).execute(arguments));
  }
}
