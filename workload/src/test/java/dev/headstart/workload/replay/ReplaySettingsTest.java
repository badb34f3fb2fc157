package dev.headstart.workload.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.workload.trace.MessageLine;
import dev.headstart.workload.trace.MessageSpan;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplaySettingsTest {
  @ParameterizedTest
  @CsvSource({"1, 1", "1, 3", "3, 2", "3, 3", "3, 7", "4, 12"})
  void exactlyOnePartSendsEachTurnOfAShardAndOneReadsIt(int shardCount, int partCount) {
    List<ReplaySettings> parts =
        IntStream.range(0, partCount).mapToObj(index -> createPart(index, partCount)).toList();
    Set<ReplaySettings> senders = new HashSet<>();

    for (int shard : IntStream.range(0, shardCount).toArray()) {
      for (long turn : LongStream.range(-10, 10).toArray()) {
        List<ReplaySettings> sending =
            parts.stream().filter(part -> part.sendsMessages(shard, shardCount, turn)).toList();
        assertThat(sending).hasSize(1);
        assertThat(parts).filteredOn(part -> part.readsShard(shard)).hasSize(1);
        assertThat(sending.get(0).readsShard(shard) || partCount > shardCount).isTrue();
        senders.addAll(sending);
      }
    }

    assertThat(senders).hasSize(partCount);
  }

  @ParameterizedTest
  @CsvSource({"3, 1200, 2", "1000, 1200, 26", "1000, 1999001, 2000", "1000, 2000001, 2002"})
  void roundsLatenciesUpButNeverPastTheDeadline(int matchCount, long latencyUs, long expectedMs) {
    assertThat(ReceiveSettings.choose(1000, matchCount, 3, 2000).roundLatencyMs(latencyUs))
        .isEqualTo(expectedMs);
  }

  @ParameterizedTest
  @CsvSource({"240000, 1", "40, 256"})
  void aSmallMatchStaysWithOnePartForLonger(long countIn100Ms, long expectedTicks) {
    MessageSpan span = new MessageSpan(new MessageLine(0, "m", "", "", 1), 100, countIn100Ms, 0);

    assertThat(LoadGenerator.countTicksPerTurn(span)).isEqualTo(expectedTicks);
  }

  private static ReplaySettings createPart(int index, int count) {
    Path file = Path.of("unused");
    return new ReplaySettings(
        file,
        1,
        1,
        null,
        0,
        Duration.ZERO,
        new ReplaySettings.Part(index, count, Instant.EPOCH, file));
  }
}
