package dev.headstart.cli.simulation;

import dev.headstart.cli.common.ConfigOptions;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.config.ConfigWriter;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.report.OutputFiles;
import dev.headstart.simulator.ParallelRuns;
import dev.headstart.simulator.calibration.Calibration;
import dev.headstart.simulator.calibration.CalibrationReport;
import dev.headstart.simulator.calibration.Calibrator;
import dev.headstart.simulator.traffic.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Fits the autoscaler's settings to recorded nights. */
@Command(
    name = "calibrate",
    description = {
      "Fits the autoscaler to recorded nights, and writes a configuration file.",
      "Exits with 1 if no setting holds the contract on every night."
    })
public final class CalibrateCommand implements Callable<Integer> {
  /** Each night is simulated several times for each other one in the worst case. */
  private static final int MAX_NIGHT_COUNT = 30;

  @Parameters(
      paramLabel = "TRACE",
      arity = "1..*",
      description = "One JSON Lines trace for each night, plain or gzip.")
  List<Path> traces = new ArrayList<>();

  @Option(
      names = "--output",
      required = true,
      paramLabel = "FILE",
      description = "The YAML file to write. It includes the settings of --config and --set.")
  Path outputFile = Path.of("");

  @Option(
      names = "--limit-peak",
      description =
          "Sizes the reserve for the recorded peaks plus 30%% or more, instead of the ceiling.")
  boolean limitsPeak;

  @Option(
      names = "--limit-leads",
      description =
          "Hedges only the recorded leads, ramps and warning shares plus a margin, instead of all configured ones.")
  boolean limitsLeads;

  @Mixin ConfigOptions configOptions = new ConfigOptions();

  @Mixin ThreadOptions threadOptions = new ThreadOptions();

  @Override
  public Integer call() throws IOException {
    HeadstartConfig base = configOptions.loadConfig();
    int threadCount = threadOptions.getThreadCount();
    // A night that is named twice would count as evidence twice, and shrink the margins.
    List<Path> files =
        traces.stream().map(file -> file.toAbsolutePath().normalize()).distinct().toList();
    if (files.size() > MAX_NIGHT_COUNT) {
      throw new InvalidInputException(
          "calibrate accepts at most %d traces, found %d".formatted(MAX_NIGHT_COUNT, files.size()));
    }
    OutputFiles.prepareOutput(
        outputFile,
        OutputFiles.Kind.CALIBRATION,
        Stream.concat(files.stream(), configOptions.getFile().stream()).toList());
    List<Workload> nights = new ArrayList<>();
    ParallelRuns.runInOrder(files, threadCount, file -> Workload.fromFile(file, 1), nights::add);
    System.err.println("Calibrating; this takes about a minute of CPU time per recorded hour.");
    Set<Calibrator.Limit> limits = EnumSet.noneOf(Calibrator.Limit.class);
    if (limitsPeak) {
      limits.add(Calibrator.Limit.PEAK);
    }
    if (limitsLeads) {
      limits.add(Calibrator.Limit.LEADS);
    }
    Calibration calibration = Calibrator.calibrate(nights, base, limits, threadCount);
    HeadstartConfig config = calibration.getConfig();
    Files.writeString(
        outputFile,
        "# Written by headstart calibrate. Settings at their defaults are omitted.\n"
            + ConfigWriter.formatChanges(config, HeadstartConfig.DEFAULTS)
            + (config.autoscaler().equals(AutoscalerConfig.DEFAULTS) ? "autoscaler: {}\n" : ""));
    System.out.println(CalibrationReport.formatReport(calibration));
    System.out.println("Wrote " + outputFile);
    return calibration.holdsEveryNight() ? 0 : 1;
  }
}
