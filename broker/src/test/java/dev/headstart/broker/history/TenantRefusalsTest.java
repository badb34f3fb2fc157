package dev.headstart.broker.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.state.ShardCommand;
import dev.headstart.core.config.ConfigLoader;
import dev.headstart.core.config.Tenants;
import dev.headstart.core.control.Refusal;
import dev.headstart.core.history.LatencyPage;
import dev.headstart.core.history.LatencyQuery;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TenantRefusalsTest {
  private static final long START_MS = 1_800_000_000_000L;

  @Test
  void refusalsBeyondARecordsRowsKeepTheirTenant(@TempDir Path directory) throws IOException {
    Tenants tenants =
        ConfigLoader.parseTenants("{bbc: {match_prefix: bbc-}, sky: {match_prefix: sky-}}");
    InMemoryShardState log = new InMemoryShardState(directory, START_MS);
    for (String prefix : List.of("sky-", "bbc-", "")) {
      Map<String, Integer> counts =
          IntStream.range(0, 5000)
              .boxed()
              .collect(Collectors.toMap(index -> prefix + index, index -> 2));
      BatchAttempt attempt =
          InMemoryShardState.createAttempt(new BatchId(prefix, 1, 1), 0, prefix, 10_000, 0);
      log.applyCommands(
          100, ShardCommand.Refuse.of(attempt, Refusal.Reason.QUOTA, counts, tenants));
    }
    log.applyCommands(5000);

    assertThat(
            log
                .getState()
                .readLatencies(LatencyQuery.ofAllMatches(START_MS / 1000))
                .refusals()
                .stream()
                .collect(
                    Collectors.groupingBy(
                        row -> tenants.getOwner(row.match()).name(),
                        Collectors.summingLong(LatencyPage.RefusalRow::count))))
        .isEqualTo(Map.of("sky", 10_000L, "bbc", 10_000L, "default", 10_000L));
  }
}
