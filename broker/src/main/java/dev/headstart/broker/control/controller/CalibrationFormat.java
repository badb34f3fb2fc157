package dev.headstart.broker.control.controller;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.config.ConfigLoader;
import dev.headstart.core.config.ConfigWriter;
import dev.headstart.core.config.HeadstartConfig;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The stored text of a calibration. Version 2 has the whole section, and replaces the file's except
 * for the machine values. Version 1 has no header, and only the keys that differ from the file.
 */
public final class CalibrationFormat {
  private static final Logger LOG = LoggerFactory.getLogger(CalibrationFormat.class);
  private static final String VERSION_2_HEADER = "# version 2\n";

  private CalibrationFormat() {}

  /** Returns YAML with the values that describe the machines, which no calibration changes. */
  public static String formatMachineValues(AutoscalerConfig configured) {
    return "{worker_rate: %s/s, max_workers: %d, max_warm_workers: %d, cold_start: %dms, resume: %dms}"
        .formatted(
            BigDecimal.valueOf(configured.workerRate().perSecond()).toPlainString(),
            configured.maxWorkers(),
            configured.maxWarmWorkers(),
            configured.coldStart().toMillis(),
            configured.resume().toMillis());
  }

  /** Returns a stored text without the machine values, which the configuration file overrides. */
  public static @Nullable String omitMachineValues(@Nullable String text) {
    return text != null && text.startsWith(VERSION_2_HEADER)
        ? text.replaceAll(
            "(?md)^(worker_rate|max_workers|max_warm_workers|cold_start|resume): .*\n", "")
        : text;
  }

  /** Returns the defaults with the machine values of {@code configured}. */
  public static AutoscalerConfig createBase(AutoscalerConfig configured) {
    return ConfigLoader.parseYaml(formatMachineValues(configured), AutoscalerConfig.DEFAULTS);
  }

  /** Throws if the controller could not apply {@code calibrated} to {@code config}. */
  public static String encodeCalibration(AutoscalerConfig calibrated, HeadstartConfig config) {
    String text = VERSION_2_HEADER + ConfigWriter.toYaml(calibrated);
    if (!decodeCalibration(text, config).autoscaler().equals(calibrated)) {
      throw new InvalidInputException("the calibration has characters that YAML cannot store");
    }
    return text;
  }

  /** Returns {@code config} itself without a calibration, or if the two conflict. */
  public static HeadstartConfig applyCalibration(@Nullable String text, HeadstartConfig config) {
    try {
      return text == null ? config : decodeCalibration(text, config);
    } catch (InvalidInputException e) {
      LOG.error(
          "The calibration is ignored, because it conflicts with the configuration: {}",
          e.getMessage());
      return config;
    }
  }

  private static HeadstartConfig decodeCalibration(String text, HeadstartConfig config) {
    AutoscalerConfig configured = config.autoscaler();
    return config.withAutoscaler(
        text.startsWith(VERSION_2_HEADER)
            ? ConfigLoader.parseYaml(
                formatMachineValues(configured),
                ConfigLoader.parseYaml(text, AutoscalerConfig.DEFAULTS))
            : ConfigLoader.parseYaml(text, configured));
  }
}
