package dev.headstart.broker.shard.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.broker.shard.ShardFixtures;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReservedKeyCacheTest {
  private static final ShardBlock BLOCK = createBlock(1);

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

  @Test
  void requestsOnlyKeysThatAreNeitherStoredNorCachedAndGrowsToHoldThem() {
    ShardBlock block = createBlock(30_000);
    List<Integer> requestedCounts = new ArrayList<>();
    for (int attempt = 0; attempt < 10; attempt++) {
      var unused =
          cache.checkKeys(
              block,
              key -> "p7".equals(key.getPlayer()),
              keys -> {
                requestedCounts.add(keys.size());
                return CompletableFuture.completedFuture(Optional.empty());
              });
    }
    assertThat(requestedCounts).hasSizeLessThan(5).containsOnly(29_999);
  }

  private static ShardBlock createBlock(int playerCount) {
    return ShardFixtures.encodeBlock(
        0,
        IntStream.range(0, playerCount)
            .mapToObj(player -> new ShardFixtures.Message("match", "p" + player, ""))
            .toList());
  }

  private void checkKeysAt(long timeNs) {
    nowNs = timeNs;
    assertThat(
            cache.checkKeys(
                BLOCK,
                key -> false,
                keys -> {
                  requestCount++;
                  return CompletableFuture.completedFuture(Optional.empty());
                }))
        .isCompletedWithValue(Optional.empty());
  }
}
