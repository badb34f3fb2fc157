package dev.headstart.worker.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.ClusterConfig;
import dev.headstart.core.config.Rate;
import dev.headstart.core.config.SecurityConfig;
import dev.headstart.core.config.WorkerConfig;
import dev.headstart.core.control.LogPosition;
import dev.headstart.core.control.WorkerIds;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SupervisionFormatTest {
  @Property(seed = "4", tries = 200)
  void statusIsFoundAfterOtherOutputOnly(@ForAll String output, @ForAll boolean assigned) {
    WorkerStatus status = new WorkerStatus(12, assigned, !assigned);

    assertThat(WorkerStatus.parse(output + status.format())).contains(status);
    assertThat(WorkerStatus.parse(output + status.format() + "]")).isEmpty();
    assertThat(WorkerStatus.parse(output)).isEmpty();
    assertThat(WorkerDirective.parse(output)).isEmpty();
  }

  @Property(seed = "4", tries = 300)
  void instanceIdIsAnRfc1035Label(
      @ForAll @Chars({'a', 'Z', '7', '-', '.', '_'}) @StringLength(min = 1, max = 64)
          String agentId) {
    InstanceId id =
        new InstanceId(
            InstanceId.formatAgentName(agentId),
            WorkerIds.formatId(
                new LogPosition(99_000_001, 9_999_999_999L),
                4095,
                WorkerIds.formatSuffix("cluster", 1)));

    assertThat(id.format()).matches("[a-z]([-a-z0-9]{0,61}[a-z0-9])?");
    assertThat(InstanceId.parse(id.format())).contains(id);
    assertThat(InstanceId.formatAgentName(agentId + "_")).isNotEqualTo(id.agentName());
  }

  @Test
  void instanceIdKeepsAValidAgentId() {
    assertThat(InstanceId.formatAgentName("eu-west-1")).isEqualTo("eu-west-1");
    assertThat(List.of("w1", "--w1", "a--", "a---rf", "a--x/y", "a.w1"))
        .allMatch(text -> InstanceId.parse(text).isEmpty());
  }

  @Test
  void settingsSurviveTheirFile(@TempDir Path directory) throws IOException {
    WorkerSettings settings =
        new WorkerSettings(
            new WorkerConfig(
                "custom",
                Optional.of(Path.of("a b/c.jar")),
                Map.of("k=1", " ⚽\nscorer=x"),
                Optional.of(new Rate(62.5)),
                Duration.ofMillis(1500),
                List.of()),
            new SecurityConfig(Optional.of(directory), false),
            ClusterConfig.DEFAULTS.brokers(),
            "eu-1a");
    settings.writeFile(directory.resolve("settings"));

    assertThat(WorkerSettings.readFile(directory.resolve("settings"))).isEqualTo(settings);
  }
}
