package dev.headstart.cli.common;

import dev.headstart.core.config.HeadstartConfig;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of a command that works on one node's data directory. */
public final class NodeOptions {
  @Mixin ConfigOptions configOptions = new ConfigOptions();

  @Option(names = "--data-dir", paramLabel = "DIR", description = "Overrides node.data_directory.")
  private @Nullable Path dataDirectory;

  public HeadstartConfig loadConfig() {
    return loadConfig(HeadstartConfig.DEFAULTS);
  }

  public HeadstartConfig loadConfig(HeadstartConfig base) {
    HeadstartConfig config = configOptions.loadConfig(base);
    return dataDirectory == null
        ? config
        : config.with("node.data_directory", dataDirectory.toString());
  }

  /** Loads the configuration, and sets up the logging that every long-running node needs. */
  public HeadstartConfig prepareNode() {
    return prepareLogging(loadConfig());
  }

  /** Keeps logging from blocking, warns of expiring certificates, and returns {@code config}. */
  public static HeadstartConfig prepareLogging(HeadstartConfig config) {
    NonBlockingErrorStream.install();
    config.security().getCredentials().ifPresent(CertificateMonitor::start);
    return config;
  }
}
