package dev.headstart.broker.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.Receipt;
import dev.headstart.broker.shard.RequestIds;
import dev.headstart.broker.shard.state.CombinedMember;
import dev.headstart.broker.shard.state.ShardCommand;
import dev.headstart.core.version.VersionRange;
import dev.headstart.core.version.VersionedFeature;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommandVersionsTest {
  @Test
  void everyCommandWithAnIdempotencyKeyNeedsItsVersion() {
    assertThat(listCommands(RequestIds.formatKeyId(null, "key")))
        .extracting(CommandVersions::getRequiredVersion)
        .containsOnly(VersionedFeature.IDEMPOTENCY_KEYS.getClusterVersion());
  }

  @Test
  void commandsOfProducersAndOfRequestsWithoutAKeyNeedNoFinalization() {
    for (String id : List.of("producer", RequestIds.formatSlotId(1, 0))) {
      assertThat(listCommands(id))
          .extracting(CommandVersions::getRequiredVersion)
          .containsOnly(VersionRange.FIRST_ROLLING_VERSION);
    }
  }

  private static List<ShardCommand> listCommands(String producer) {
    BatchId batch = new BatchId(producer, 0, 1);
    BatchAttempt attempt = new BatchAttempt(batch, 0);
    return List.of(
        new ShardCommand.Register(attempt),
        new ShardCommand.RegisterAndAppend(attempt, List.of()),
        new ShardCommand.AppendPart(0, 1, batch, List.of(), Receipt.NONE),
        new ShardCommand.DelayedAppend(1, new ShardCommand.Append(batch, List.of())),
        new ShardCommand.CombinedAppend(
            List.of(
                new CombinedMember(new BatchId("other", 1, 1), null, Receipt.NONE, 0, 0),
                new CombinedMember(batch, attempt, Receipt.NONE, 0, 0)),
            List.of()));
  }
}
