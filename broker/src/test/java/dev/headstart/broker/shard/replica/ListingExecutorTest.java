package dev.headstart.broker.shard.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.broker.shard.ShardUnavailableException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ListingExecutorTest {
  @Test
  void skipsTheListingsThatWaitedBehindASlowOne() {
    List<Runnable> queue = new ArrayList<>();
    AtomicLong clockNs = new AtomicLong();
    ListingExecutor executor = new ListingExecutor(queue::add, clockNs::get);
    CompletableFuture<Long> slow = executor.submitListing(() -> clockNs.addAndGet(2_000_000_000L));
    CompletableFuture<Long> skipped = executor.submitListing(clockNs::incrementAndGet);

    queue.forEach(Runnable::run);

    assertThat(slow).isCompleted();
    assertThatThrownBy(skipped::join).hasCauseInstanceOf(ShardUnavailableException.class);
    assertThat(clockNs).hasValue(2_000_000_000L);
  }
}
