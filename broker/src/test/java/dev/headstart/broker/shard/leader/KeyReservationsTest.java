package dev.headstart.broker.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.broker.shard.ShardFixtures;
import dev.headstart.broker.shard.StateLimit;
import dev.headstart.broker.shard.state.KeyTable;
import dev.headstart.core.config.HeadstartConfig;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KeyReservationsTest {
  private final KeyReservations reservations =
      new KeyReservations(
          new KeyTable(),
          HeadstartConfig.DEFAULTS
              .with("storage.max_keys_per_shard", "3")
              .with("storage.max_matches_per_shard", "1")
              .storage());

  @Test
  void reservationsCountUntilTheyExpireAndARefusalReservesNothing() {
    assertThat(reserveKeys(0, "m1", "a", "b")).isEmpty();
    assertThat(reserveKeys(0, "m1", "c", "d"))
        .contains(new StateLimit("storage.max_keys_per_shard", 3));
    assertThat(reserveKeys(0, "m2", "a"))
        .contains(new StateLimit("storage.max_matches_per_shard", 1));
    assertThat(reserveKeys(0, "m1", "a", "b", "e")).isEmpty();
    assertThat(reserveKeys(KeyReservations.LIFETIME_MS - 1, "m1", "c")).isPresent();
    assertThat(reserveKeys(KeyReservations.LIFETIME_MS, "m2", "a", "b", "c")).isEmpty();
  }

  private Optional<StateLimit> reserveKeys(long clockMs, String match, String... players) {
    ShardBlock block =
        ShardFixtures.encodeBlock(
            0,
            Stream.of(players)
                .map(player -> new ShardFixtures.Message(match, player, ""))
                .toList());
    return reservations.reserveKeys(List.copyOf(block.keys()), clockMs);
  }
}
