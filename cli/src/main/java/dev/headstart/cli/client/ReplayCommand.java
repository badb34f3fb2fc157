package dev.headstart.cli.client;

import static java.util.Objects.requireNonNull;

import dev.headstart.client.RequestRejectedException;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.Rate;
import dev.headstart.report.OutputFiles;
import dev.headstart.workload.replay.ReplaySettings;
import dev.headstart.workload.replay.Replayer;
import dev.headstart.workload.trace.GroundTruthFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Replays a trace against a live cluster. */
@Command(
    name = "replay",
    description =
        "Replays a trace against a cluster in an open loop, and audits the output. Exits with 1 if the contract is missed.")
public final class ReplayCommand implements Callable<Integer> {
  /** The options of a replay on several machines; all or none must be given. */
  static final class PartOptions {
    private static final Pattern FRACTION = Pattern.compile("(\\d{1,4})/(\\d{1,4})");

    @Option(
        names = "--part",
        required = true,
        paramLabel = "I/N",
        description = "Replays part I of N. Parts divide the shards, or share one shard's sending.")
    String fraction = "";

    @Option(
        names = "--start-at",
        required = true,
        paramLabel = "UNIX_SECONDS",
        description = "When the trace starts; the same for all parts.")
    long startTimeS;

    @Option(
        names = "--measurements",
        required = true,
        paramLabel = "FILE",
        description = "Where to write this part's input to `merge-replay`.")
    Path measurementsFile = Path.of("");

    ReplaySettings.Part toPart() {
      Matcher matcher = FRACTION.matcher(fraction);
      if (!matcher.matches()) {
        throw new InvalidInputException(
            "--part must have the form I/N, such as 0/2, found " + fraction);
      }
      if (startTimeS < 0 || startTimeS > Instant.now().plus(Duration.ofDays(1)).getEpochSecond()) {
        throw new InvalidInputException(
            "--start-at must be a Unix time in seconds within the next 24 hours, found "
                + startTimeS);
      }
      return new ReplaySettings.Part(
          Integer.parseInt(matcher.group(1)),
          Integer.parseInt(matcher.group(2)),
          Instant.ofEpochSecond(startTimeS),
          measurementsFile);
    }
  }

  @Parameters(paramLabel = "TRACE", description = "A JSON Lines trace, plain or gzip.")
  Path trace = Path.of("");

  @Option(names = "--scale", paramLabel = "X", description = "Multiplies the load (default: 1).")
  double scale = 1;

  @Option(
      names = "--texts",
      paramLabel = "FILE",
      description =
          "Gives each message a random text of this trace, so that messages compress as real ones do.")
  @Nullable Path textsFile;

  @Option(
      names = "--texts-above",
      paramLabel = "RATE",
      description =
          "Applies --texts only to a match's messages above RATE, which keeps the trace's warnings and decoys.")
  Rate ownTextRate = new Rate(0);

  @Option(
      names = "--producers",
      paramLabel = "N",
      description = "The number of producers (default: ${DEFAULT-VALUE}).")
  int producerCount = ReplaySettings.DEFAULT_PRODUCER_COUNT;

  @Option(
      names = "--stripes",
      hidden = true,
      description = "Has no effect: the trace's peak decides.")
  int stripeCount = 1;

  @Option(
      names = "--drain-timeout",
      paramLabel = "DURATION",
      description =
          "How long the output may stand still at the end before missing messages count as lost (default: 90s).")
  Duration drainTimeout = ReplaySettings.DEFAULT_DRAIN_TIMEOUT;

  @ArgGroup(exclusive = false, heading = "To split one replay over several machines:%n")
  @Nullable PartOptions partOptions;

  @Mixin ReportOption report = new ReportOption();
  @Mixin ClientOptions clientOptions = new ClientOptions();
  @Mixin CompressionOption compression = new CompressionOption();
  @Spec @Nullable CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ReplaySettings settings =
        new ReplaySettings(
            trace,
            scale,
            producerCount,
            textsFile,
            ownTextRate.perSecond(),
            drainTimeout,
            partOptions == null ? null : partOptions.toPart());
    List<Path> inputs =
        List.of(
            trace,
            GroundTruthFile.getPathBeside(trace),
            Objects.requireNonNullElse(textsFile, trace));
    report.prepareOutput(inputs);
    if (partOptions != null) {
      OutputFiles.prepareOutput(
          partOptions.measurementsFile, OutputFiles.Kind.MEASUREMENTS, inputs);
      report.requireDistinct(partOptions.measurementsFile);
    }
    PrintWriter output = requireNonNull(spec).commandLine().getOut();
    try {
      return report.publishResult(
          Replayer.replayTrace(
              clientOptions.createConfig().withCompression(compression.enabled),
              settings,
              output::println),
          output);
    } catch (RequestRejectedException e) {
      throw ClientOptions.createInputError(e);
    }
  }
}
