package dev.headstart.broker.shard.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.shard.MessageKey;
import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.core.message.Utf8Slice;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReservedKeyCacheTest {
  private static final ShardBlock BLOCK =
      new ShardBlock(
          0, List.of(), Set.of(MessageKey.of(Utf8Slice.of("match"), Utf8Slice.of("player"))));

  private long nowNs;
  private int requestCount;
  private final ReservedKeyCache cache = new ReservedKeyCache(() -> nowNs);

  @Test
  void reservesAKeyAgainOnlyAfterItsLifetime() {
    checkKeysAt(0);
    checkKeysAt(ReservedKeyCache.LIFETIME_NS - 1);
    assertThat(requestCount).isEqualTo(1);

    checkKeysAt(ReservedKeyCache.LIFETIME_NS);
    checkKeysAt(ReservedKeyCache.LIFETIME_NS + 1);
    assertThat(requestCount).isEqualTo(2);
  }

  private void checkKeysAt(long timeNs) {
    nowNs = timeNs;
    assertThat(
            cache.checkKeys(
                BLOCK,
                keys -> {
                  requestCount++;
                  return CompletableFuture.completedFuture(Optional.empty());
                }))
        .isCompletedWithValue(Optional.empty());
  }
}
