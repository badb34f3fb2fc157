package dev.headstart.broker.shard.lane;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.core.io.FileTrees;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("long")
class LaneSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("lanes.seeds", 60);

  @TempDir Path directory;

  @Test
  void keepsEveryInvariantAndTakesEveryPath() {
    Map<LaneSimulation.Event, Integer> totals = new EnumMap<>(LaneSimulation.Event.class);
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      runSeed(seed, PlantedLaneBug.NONE)
          .forEach((event, count) -> totals.merge(event, count, Integer::sum));
    }
    System.out.println(totals);
    assertThat(totals).containsOnlyKeys(LaneSimulation.Event.values());
    assertThat(totals.values()).allMatch(count -> count >= SEED_COUNT / 4);
  }

  @ParameterizedTest
  @EnumSource(value = PlantedLaneBug.class, names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void findsPlantedBug(PlantedLaneBug bug) {
    assertThatThrownBy(() -> LongStream.range(0, 200).forEach(seed -> runSeed(seed, bug)))
        .isInstanceOf(AssertionError.class)
        .satisfies(violation -> System.out.println(bug + ": " + violation.getMessage()))
        .hasMessageMatching(
            "(RetainedChunksExist|UnscoredChunksAreFound|ReadsReturnWhatWasSent) is violated .*");
  }

  private Map<LaneSimulation.Event, Integer> runSeed(long seed, PlantedLaneBug bug) {
    Path root = directory.resolve(Long.toString(seed));
    Map<LaneSimulation.Event, Integer> counts = new LaneSimulation(seed, bug, root).run();
    try {
      FileTrees.deleteRecursively(root);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return counts;
  }
}
