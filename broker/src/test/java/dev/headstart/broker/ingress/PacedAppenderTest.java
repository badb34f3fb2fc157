package dev.headstart.broker.ingress;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.broker.http.InMemoryShards;
import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.Receipt;
import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.broker.shard.ShardFixtures;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PacedAppenderTest {
  private final InMemoryShards shards = new InMemoryShards();

  @Test
  void eachPartRenewsTheRegistrationAndStopsOnAConflict() {
    BatchLimiter limiter =
        (BatchLimiter)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {BatchLimiter.class},
                (proxy, method, arguments) ->
                    method.getName().equals("admitPart") ? admitPart() : null);
    ShardBlock block =
        ShardFixtures.encodeBlock(0, ShardFixtures.createMessages(new Random(1), 100, 5));

    assertThatThrownBy(
            new PacedAppender(shards, limiter, System::nanoTime)
                    .appendBlocks("default", new BatchId("p", 1, 1), Receipt.NONE, List.of(block))
                ::join)
        .hasMessageContaining("below the producer's latest");
    assertThat(shards.countSavedMessages()).isBetween(1, 99);
  }

  /** The producer moves on after the first part. */
  private int admitPart() {
    if (shards.countSavedMessages() > 0) {
      shards.register(new BatchAttempt(new BatchId("p", 2, 1), 0)).join();
    }
    return 10;
  }
}
