package dev.headstart.broker.shard.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.Receipt;
import dev.headstart.broker.shard.Registration;
import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.broker.shard.ShardFixtures;
import dev.headstart.broker.shard.ShardUnavailableException;
import dev.headstart.broker.shard.SmallBlock;
import dev.headstart.broker.shard.state.CombinedMember;
import dev.headstart.broker.shard.state.ShardCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BlockCombinerTest {
  private final List<ShardBlock> sentBlocks = new ArrayList<>();
  private final List<ShardCommand.CombinedAppend> commands = new ArrayList<>();
  private final List<Runnable> flushes = new ArrayList<>();
  private final List<Long> delaysNs = new ArrayList<>();
  private final CompletableFuture<Registration> commit = new CompletableFuture<>();
  private final BlockCombiner combiner =
      new BlockCombiner(
          0,
          (block, command) -> {
            sentBlocks.add(block);
            commands.add(command);
            return commit;
          },
          (task, delayNs) -> {
            flushes.add(task);
            delaysNs.add(delayNs);
          },
          () -> 0);

  private CompletableFuture<Registration> addBlock(String producer, int ageMs, int textBytes) {
    ShardFixtures.Message message = new ShardFixtures.Message("m", null, "x".repeat(textBytes));
    long arrivalNs = -TimeUnit.MILLISECONDS.toNanos(ageMs);
    return combiner.addBlock(
        new BatchId(producer, 1, 1),
        null,
        Receipt.NONE,
        new SmallBlock(0, ShardFixtures.writeMessages(List.of(message)), arrivalNs, arrivalNs));
  }

  @Test
  void delaysOnlyBlocksThatFollowAnotherAndSendsThemAsOneChunk() {
    assertThat(addBlock("first", 0, 1).join().isAccepted()).isFalse();
    List<CompletableFuture<Registration>> results =
        List.of(addBlock("a", 2, 1), addBlock("b", 30, 1));
    assertThat(addBlock("a", 0, 1).join().isAccepted()).isFalse();
    flushes.forEach(Runnable::run);

    assertThat(delaysNs).containsExactly(BlockCombiner.INTERVAL_NS);
    assertThat(commands.get(0).chunks()).map(ShardBlock.Chunk::messageCount).containsExactly(2);
    assertThat(commands.get(0).members()).map(CombinedMember::arrivalLagMs).containsExactly(0, 28);
    assertThat(sentBlocks.get(0).arrivalNs()).isEqualTo(-30_000_000);
    assertThat(sentBlocks.get(0).attemptNs()).isEqualTo(-30_000_000);
    assertThat(results).noneMatch(CompletableFuture::isDone);
    commit.complete(new Registration(Registration.Outcome.NEW, -1));
    assertThat(results).allMatch(result -> result.join().isAccepted());
  }

  @Test
  void sendsAFullGroupAtOnceAndOnlyOnce() {
    List<CompletableFuture<Registration>> results = new ArrayList<>();
    for (int producer = 0; producer < 10; producer++) {
      results.add(addBlock("p" + producer, 0, 15_000));
    }
    flushes.forEach(Runnable::run);
    commit.completeExceptionally(new ShardUnavailableException("no leader"));

    assertThat(delaysNs).contains(0L);
    assertThat(commands).map(command -> command.members().size()).containsExactly(8, 1);
    assertThat(results.subList(1, 10)).allMatch(CompletableFuture::isCompletedExceptionally);
  }
}
