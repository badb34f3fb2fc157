package dev.headstart.cli.local;

import dev.headstart.cli.common.ConfigOptions;
import dev.headstart.cli.common.NodeLifecycle;
import dev.headstart.core.config.AdmissionConfig;
import dev.headstart.core.config.ClusterConfig;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.io.ResourceStack;
import dev.headstart.report.ReportFiles;
import dev.headstart.workload.generator.Scenario;
import dev.headstart.workload.replay.ReplayResult;
import dev.headstart.workload.replay.ReplaySettings;
import dev.headstart.workload.replay.Replayer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "demo",
    description =
        "Replays a short match with a decoy and a goal on a local cluster, and writes the report.")
public final class DemoCommand implements Callable<Integer> {
  @Mixin ConfigOptions configOptions = new ConfigOptions();

  @Option(
      names = "--output",
      paramLabel = "DIR",
      description = "Receives the trace, the report and the logs (default: ${DEFAULT-VALUE}).")
  Path outputDirectory = Path.of("headstart-demo");

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "The first of three HTTP ports (default: any free one).")
  @Nullable Integer port;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "The trace's seed (default: ${DEFAULT-VALUE}).")
  long seed = 1;

  @Override
  public Integer call() throws IOException, InterruptedException {
    HeadstartConfig config = createConfig();
    Path trace = outputDirectory.resolve("trace.jsonl.gz");
    Path report = outputDirectory.resolve("report.json");
    ReportFiles.prepareOutput(report, List.of());
    Scenario.DEMO.createPlan(seed).writeFiles(trace);
    // The trace peaks at the default ceiling.
    double scale =
        config.admission().ceiling().perSecond() / AdmissionConfig.DEFAULTS.ceiling().perSecond();
    ReplayResult result;
    try (ResourceStack resources = new ResourceStack()) {
      NodeLifecycle.closeOnExit(resources);
      LocalCluster cluster = new LocalCluster(config);
      resources.add(cluster::closeAndDeleteData);
      ClusterLauncher.launchCluster(cluster);
      System.out.println("Replaying " + Scenario.DEMO.getDescription() + ".");
      result =
          Replayer.replayTrace(
              new ClusterProbe(cluster).getClientConfig(),
              ReplaySettings.of(trace, scale),
              System.out::println);
    }
    System.out.println(result.formatSummary());
    System.out.println("Report: " + ReportFiles.writeReport(result.report(), report));
    return result.isSuccess() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private HeadstartConfig createConfig() throws IOException {
    HeadstartConfig config =
        configOptions.loadConfig(
            LocalProfile.DEMO.createConfig(Runtime.getRuntime().availableProcessors()));
    int firstPort = port == null ? LoopbackPorts.findFirstPort(ClusterConfig.REPLICA_COUNT) : port;
    Path dataDirectory =
        Files.createTempDirectory(Files.createDirectories(outputDirectory), "cluster-");
    return LocalCluster.configureLoopback(config, firstPort, ClusterConfig.REPLICA_COUNT)
        .with("node.data_directory", dataDirectory.toString());
  }
}
