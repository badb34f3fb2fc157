package dev.headstart.cli.common;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.ConfigLoader;
import dev.headstart.core.config.HeadstartConfig;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --config} and {@code --set} options. */
public final class ConfigOptions {
  @Option(names = "--config", paramLabel = "FILE", description = "The YAML configuration file.")
  private @Nullable Path file;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Overrides one setting, such as admission.ceiling=400k/s.")
  List<String> assignments = new ArrayList<>();

  public Optional<Path> getFile() {
    return Optional.ofNullable(file);
  }

  public HeadstartConfig loadConfig() {
    return loadConfig(HeadstartConfig.DEFAULTS);
  }

  /** Applies the file, then the overrides, to {@code base}. */
  public HeadstartConfig loadConfig(HeadstartConfig base) {
    Map<String, String> overrides = new LinkedHashMap<>();
    for (String assignment : assignments) {
      String[] parts = assignment.split("=", 2);
      if (parts.length != 2) {
        throw new InvalidInputException("--set needs KEY=VALUE, found '" + assignment + "'");
      }
      // A repeated key is applied at its last position.
      overrides.remove(parts[0]);
      overrides.put(parts[0], parts[1]);
    }
    return ConfigLoader.loadFile(file, overrides, base);
  }
}
