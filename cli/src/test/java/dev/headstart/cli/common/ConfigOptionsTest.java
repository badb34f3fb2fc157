package dev.headstart.cli.common;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class ConfigOptionsTest {
  @Test
  void appliesTheLastValueOfAKeyThatASectionAlsoSets() {
    ConfigOptions options =
        CommandLine.populateCommand(
            new ConfigOptions(),
            "--set=cluster.shards=1",
            "--set=cluster={shards: 2}",
            "--set=cluster.shards=4");

    assertThat(options.loadConfig().cluster().shards()).isEqualTo(4);
  }
}
