package dev.headstart.broker.control.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.AutoscalerConfig;
import dev.headstart.core.config.ConfigLoader;
import dev.headstart.core.config.HeadstartConfig;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CalibrationFormatTest {
  private static final HeadstartConfig CONFIG =
      HeadstartConfig.DEFAULTS.with("autoscaler.signal_leads", "{penalty: 80s}");

  @Test
  void replacesTheSectionAlsoAfterTheFileHasChanged() {
    AutoscalerConfig calibrated =
        ConfigLoader.parseYaml("signal_leads: {goal: 40s}", AutoscalerConfig.DEFAULTS);
    String text = CalibrationFormat.encodeCalibration(calibrated, CONFIG);

    assertThat(CalibrationFormat.applyCalibration(text, CONFIG).autoscaler()).isEqualTo(calibrated);
    assertThat(
            CalibrationFormat.applyCalibration(text, CONFIG.with("autoscaler.max_lead", "99s"))
                .autoscaler())
        .isEqualTo(calibrated);
  }

  @Test
  void appliesVersion1ToTheSectionOfTheFile() {
    AutoscalerConfig section =
        CalibrationFormat.applyCalibration("max_lead: 150s\n", CONFIG).autoscaler();

    assertThat(section.maxLead()).isEqualTo(Duration.ofSeconds(150));
    assertThat(section.signalLeads()).containsOnlyKeys("penalty");
  }
}
