package dev.headstart.cli.common;

import dev.headstart.core.config.ConfigLoader;
import dev.headstart.core.config.HeadstartConfig;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --config} and {@code --set} options. */
public final class ConfigOptions {
  @Option(names = "--config", paramLabel = "FILE", description = "The YAML configuration file.")
  private @Nullable Path file;

  /** In access order, so that a repeated key is applied at its last position. */
  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Overrides one setting, such as admission.ceiling=400k/s.")
  Map<String, String> overrides = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  public Optional<Path> getFile() {
    return Optional.ofNullable(file);
  }

  public HeadstartConfig loadConfig() {
    return loadConfig(HeadstartConfig.DEFAULTS);
  }

  /** Applies the file, then the overrides, to {@code base}. */
  public HeadstartConfig loadConfig(HeadstartConfig base) {
    return ConfigLoader.loadFile(file, overrides, base);
  }
}
