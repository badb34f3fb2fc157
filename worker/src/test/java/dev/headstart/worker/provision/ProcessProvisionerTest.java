package dev.headstart.worker.provision;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.HeadstartConfig;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessProvisionerTest {
  @Test
  void failsALaunchThatThrowsAnUncheckedException(@TempDir Path directory) throws Exception {
    HeadstartConfig config =
        HeadstartConfig.DEFAULTS
            .with("node.data_directory", directory.toString())
            .with("worker.scorer", "paced");
    try (ProcessProvisioner provisioner = new ProcessProvisioner(config, List::of, null)) {
      assertThat(provisioner.launch("invalid\0id"))
          .failsWithin(Duration.ofSeconds(20))
          .withThrowableThat()
          .withCauseInstanceOf(InvalidPathException.class);
    }
  }
}
