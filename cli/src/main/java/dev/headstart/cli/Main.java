package dev.headstart.cli;

import dev.headstart.cli.backup.BackupCommand;
import dev.headstart.cli.backup.RestoreCommand;
import dev.headstart.cli.client.ConsumeCommand;
import dev.headstart.cli.client.ExportCommand;
import dev.headstart.cli.client.MergeReplayCommand;
import dev.headstart.cli.client.ProduceCommand;
import dev.headstart.cli.client.RecordCommand;
import dev.headstart.cli.client.ReplayCommand;
import dev.headstart.cli.client.ReportCommand;
import dev.headstart.cli.client.StatusCommand;
import dev.headstart.cli.credentials.CredentialsCommand;
import dev.headstart.cli.local.DemoCommand;
import dev.headstart.cli.local.LocalCommand;
import dev.headstart.cli.membership.AgentsCommand;
import dev.headstart.cli.membership.BrokersCommand;
import dev.headstart.cli.membership.ClockCommand;
import dev.headstart.cli.membership.RecoverCommand;
import dev.headstart.cli.membership.ShardsCommand;
import dev.headstart.cli.membership.UpgradeCommand;
import dev.headstart.cli.settings.SettingsCommand;
import dev.headstart.cli.simulation.BacktestCommand;
import dev.headstart.cli.simulation.CalibrateCommand;
import dev.headstart.cli.simulation.CompareCommand;
import dev.headstart.cli.simulation.EvaluateCommand;
import dev.headstart.cli.simulation.GenerateCommand;
import dev.headstart.cli.simulation.SearchCommand;
import dev.headstart.cli.simulation.SimulateCommand;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.ByteSize;
import dev.headstart.core.config.Rate;
import dev.headstart.core.config.Units;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code headstart} command. Usage and input errors exit with 2, other failures with 1. */
@Command(
    name = "headstart",
    description = "Scores fan messages on a cluster that scales ahead of bursts.",
    version = "headstart 0.5.0",
    mixinStandardHelpOptions = true,
    usageHelpWidth = 100,
    usageHelpAutoWidth = true,
    scope = ScopeType.INHERIT,
    subcommands = {
      // CommandGroup arranges these in the help text.
      AgentNodeCommand.class,
      AgentsCommand.class,
      BacktestCommand.class,
      BackupCommand.class,
      BrokerCommand.class,
      BrokersCommand.class,
      CalibrateCommand.class,
      ClockCommand.class,
      CommandLine.HelpCommand.class,
      CompareCommand.class,
      ConsumeCommand.class,
      CredentialsCommand.class,
      DemoCommand.class,
      EvaluateCommand.class,
      ExportCommand.class,
      FunctionCommand.class,
      GenerateCommand.class,
      LocalCommand.class,
      MergeReplayCommand.class,
      PlanCommand.class,
      ProduceCommand.class,
      RecordCommand.class,
      RecoverCommand.class,
      ReplayCommand.class,
      ReportCommand.class,
      RestoreCommand.class,
      SearchCommand.class,
      SettingsCommand.class,
      ShardsCommand.class,
      SimulateCommand.class,
      StatusCommand.class,
      UpgradeCommand.class,
      WorkerNodeCommand.class,
    })
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    CommandLine command = createCommandLine();
    int status = command.execute(arguments);
    command.getOut().flush();
    // System.out discards the exception of a failed write.
    if (status == ExitCode.OK && System.out.checkError()) {
      command.getErr().println("headstart: cannot write to standard output");
      status = ExitCode.SOFTWARE;
    }
    System.exit(status);
  }

  public static CommandLine createCommandLine() {
    CommandLine command = createCommandLine(new Main());
    CommandGroup.installHelpSection(command);
    return command;
  }

  /** Returns a parser for {@code command} with Headstart's value syntax and error messages. */
  public static CommandLine createCommandLine(Object command) {
    return new CommandLine(command)
        .registerConverter(Duration.class, createConverter(Units::parseDuration))
        .registerConverter(Rate.class, createConverter(Units::parseRate))
        .registerConverter(ByteSize.class, createConverter(Units::parseByteSize))
        .registerConverter(URI.class, Main::parseUrl)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setExecutionStrategy(Main::executeCommand)
        .setParameterExceptionHandler(Main::reportUsageError)
        .setExecutionExceptionHandler(Main::reportFailure);
  }

  /** The JVM replaces the bytes of an argument that it cannot decode with U+FFFD. */
  private static int executeCommand(ParseResult parsed) {
    for (String argument : parsed.originalArgs()) {
      if (argument.indexOf('\uFFFD') >= 0) {
        throw new ParameterException(
            parsed.commandSpec().commandLine(),
            "the argument '%s' is not valid %s; use a UTF-8 locale, such as LC_ALL=C.UTF-8"
                .formatted(argument, System.getProperty("sun.jnu.encoding")));
      }
    }
    return new CommandLine.RunLast().execute(parsed);
  }

  private static <T> ITypeConverter<T> createConverter(Function<String, T> parser) {
    return text -> {
      try {
        return parser.apply(text);
      } catch (InvalidInputException e) {
        throw new TypeConversionException(e.getMessage());
      }
    };
  }

  private static URI parseUrl(String text) {
    if (!text.matches("(?i)https?://.+")) {
      throw new TypeConversionException(
          "expected a URL such as https://HOST:7400, found '" + text + "'");
    }
    return URI.create(text);
  }

  /**
   * Omits the usage text, which would scroll the error out of view, unless no argument was given.
   */
  private static int reportUsageError(ParameterException failure, String[] arguments) {
    CommandLine command = failure.getCommandLine();
    PrintWriter errors = command.getErr();
    if (arguments.length == 0) {
      command.usage(errors);
    } else {
      errors.println("headstart: " + failure.getMessage());
      UnmatchedArgumentException.printSuggestions(failure, errors);
      errors.println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
    }
    return ExitCode.USAGE;
  }

  private static int reportFailure(Exception failure, CommandLine command, ParseResult parsed)
      throws Exception {
    Throwable cause = failure instanceof UncheckedIOException ? failure.getCause() : failure;
    if (!(cause instanceof InvalidInputException || cause instanceof IOException)) {
      throw failure;
    }
    // The message of a FileSystemException is only the path; its class names the cause.
    boolean fileError = cause instanceof FileSystemException;
    command
        .getErr()
        .println(
            "headstart: "
                + (fileError || cause.getMessage() == null ? cause : failure.getMessage()));
    return fileError || cause instanceof InvalidInputException ? ExitCode.USAGE : ExitCode.SOFTWARE;
  }
}
