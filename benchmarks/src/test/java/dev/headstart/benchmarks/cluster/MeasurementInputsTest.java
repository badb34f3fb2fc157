package dev.headstart.benchmarks.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.headstart.benchmarks.ScratchDirectory;
import dev.headstart.benchmarks.cluster.BrokerUsage.Sample;
import dev.headstart.workload.trace.MessageLine;
import dev.headstart.workload.trace.TraceLine;
import dev.headstart.workload.trace.TraceReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class MeasurementInputsTest {
  @Test
  void findsTheBusiestWindow() {
    List<Sample> samples =
        List.of(new Sample(0, 0), new Sample(10, 10), new Sample(20, 60), new Sample(30, 90));
    assertThat(BrokerUsage.computePeakCores(samples, 1)).isEqualTo(5);
    assertThat(BrokerUsage.computePeakCores(samples, 2)).isEqualTo(4);
    assertThat(BrokerUsage.computePeakCores(samples, 3)).isEqualTo(3);
  }

  @Property(seed = "5", tries = 3)
  void offersTheRequestedRateWithOneHotKey(@ForAll long seed) throws IOException {
    Map<String, Double> countsByKey = new HashMap<>();
    try (ScratchDirectory directory = ScratchDirectory.create()) {
      Path file = directory.path().resolve("trace.jsonl");
      PlateauTrace.writeTrace(file, 1000, seed);
      try (TraceReader trace = TraceReader.open(file)) {
        for (TraceLine line = trace.readLine(); line != null; line = trace.readLine()) {
          countsByKey.merge(
              line.match() + line.player(), ((MessageLine) line).weight(), Double::sum);
        }
      }
    }
    assertThat(countsByKey.values().stream().mapToDouble(count -> count).sum())
        .isCloseTo(22_500, within(1.0));
    assertThat(Collections.max(countsByKey.values())).isCloseTo(18_000, within(1.0));
  }
}
