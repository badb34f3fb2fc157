package dev.headstart.broker.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CeilingOverrideTest {
  @TempDir Path directory;

  @Test
  void overridesAChangedConfigurationUntilItIsReset() throws IOException {
    openOverride(600).recordCeiling(400);
    assertThat(openOverride(700).getCeiling()).isEqualTo(400);

    openOverride(700).recordCeiling(700);
    assertThat(openOverride(800).getCeiling()).isEqualTo(800);
  }

  private CeilingOverride openOverride(double configuredCeiling) throws IOException {
    return new CeilingOverride(directory.resolve("ceiling"), configuredCeiling, Runnable::run);
  }
}
