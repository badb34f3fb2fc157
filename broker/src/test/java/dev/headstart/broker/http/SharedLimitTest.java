package dev.headstart.broker.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SharedLimitTest {
  @Test
  void aTenantLeavesAsManyPermitsAsItHolds() {
    SharedLimit limit = new SharedLimit(16);

    assertThat(Stream.of("sky", "bbc", "itv", null).map(tenant -> acquireAll(limit, tenant)))
        .containsExactly(8, 4, 2, 2);
    limit.release(null);
    assertThat(limit.tryAcquire("sky")).isFalse();
    assertThat(limit.tryAcquire("new")).isTrue();
  }

  @Test
  void aTransferCountsAsTheTenantsPermit() {
    SharedLimit limit = new SharedLimit(4);
    assertThat(acquireAll(limit, "sky")).isEqualTo(2);
    assertThat(limit.tryAcquire(null)).isTrue();

    assertThat(limit.tryTransfer(null, "sky")).isFalse();
    assertThat(limit.tryTransfer(null, "bbc")).isTrue();
    assertThat(limit.getUsedCount()).isEqualTo(3);
  }

  @Test
  void aTenantLeavesHalfOfTheBytesInFlight() {
    InFlightBudget budget = new InFlightBudget(1000);
    List<InFlightBudget.Lease> leases =
        Stream.generate(() -> budget.createLease("sky", () -> {}))
            .takeWhile(lease -> lease.tryReserveBytes(100, 0))
            .toList();

    assertThat(leases).hasSize(5);
    InFlightBudget.Lease only = budget.createLease("bbc", () -> {});
    assertThat(only.tryReserveBytes(300, 0) && only.tryReserveBytes(200, 0)).isTrue();
    only.releaseAllBytes();
    leases.get(0).releaseAllBytes();
    assertThat(budget.createLease("sky", () -> {}).tryReserveBytes(100, 0)).isTrue();
  }

  private static int acquireAll(SharedLimit limit, @Nullable String tenant) {
    int count = 0;
    while (limit.tryAcquire(tenant)) {
      count++;
    }
    return count;
  }
}
