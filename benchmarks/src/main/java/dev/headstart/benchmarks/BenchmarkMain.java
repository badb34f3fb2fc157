package dev.headstart.benchmarks;

import dev.headstart.benchmarks.cluster.BurstCommand;
import dev.headstart.benchmarks.cluster.LimitCommand;
import dev.headstart.benchmarks.cluster.RetentionCommand;
import dev.headstart.benchmarks.cluster.SimulatorCommand;
import dev.headstart.benchmarks.control.ControllerCommand;
import dev.headstart.benchmarks.dispatch.DispatchCommand;
import dev.headstart.benchmarks.kafka.KafkaCommand;
import dev.headstart.benchmarks.stage.StagesCommand;
import dev.headstart.cli.Main;
import dev.headstart.core.config.Rate;
import dev.headstart.core.config.Units;
import java.time.Duration;
import picocli.CommandLine;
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
      KafkaCommand.class,
      FailoverCommand.class,
      RetentionCommand.class,
      SimulatorCommand.class,
      StagesCommand.class,
      ControllerCommand.class,
    })
public final class BenchmarkMain {
  private BenchmarkMain() {}

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new BenchmarkMain())
            .registerConverter(Duration.class, Units::parseDuration)
            .registerConverter(Rate.class, Units::parseRate)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setExecutionExceptionHandler(Main.createCommandLine().getExecutionExceptionHandler())
            .execute(arguments));
  }
}
