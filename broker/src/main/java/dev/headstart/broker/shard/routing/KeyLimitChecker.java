package dev.headstart.broker.shard.routing;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.broker.shard.KeySource;
import dev.headstart.broker.shard.MessageKey;
import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.broker.shard.ShardService;
import dev.headstart.broker.shard.StateLimit;
import dev.headstart.broker.shard.replica.LocalReplicas;
import dev.headstart.core.config.Tenants;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** Reserves a batch's new keys at the shards' leaders, before it is saved. Thread-safe. */
final class KeyLimitChecker {
  private final ReservedKeyCache reservedKeys = new ReservedKeyCache(System::nanoTime);
  private final LocalReplicas replicas;
  private final ShardClient leaders;
  private final Supplier<Tenants> tenants;

  KeyLimitChecker(LocalReplicas replicas, ShardClient leaders, Supplier<Tenants> tenants) {
    this.replicas = replicas;
    this.leaders = leaders;
    this.tenants = tenants;
  }

  /** See {@link ShardService#checkLimits}. */
  CompletableFuture<Optional<StateLimit>> checkLimits(KeySource source, List<ShardBlock> blocks) {
    Map<Integer, LeaderOperation.KeyRequest> requestsByShard = new HashMap<>();
    // Keys are cached only if every shard accepts the batch, because a refusal cancels them.
    CompletableFuture<Optional<StateLimit>> result = new CompletableFuture<>();
    for (ShardBlock block : blocks) {
      var unused =
          reservedKeys.checkKeys(
              block,
              key -> hasKeyLocally(block.shard(), key),
              keys -> {
                requestsByShard.put(
                    block.shard(),
                    new LeaderOperation.KeyRequest(
                        source.withTenants(tenants.get()),
                        ThreadLocalRandom.current().nextLong(),
                        keys));
                return result;
              });
    }
    return reserveKeys(requestsByShard)
        .thenApply(
            limit -> {
              result.complete(limit);
              return limit;
            });
  }

  private boolean hasKeyLocally(int shard, MessageKey key) {
    return replicas
        .findReplica(shard)
        .filter(replica -> replica.getState().getKeys().hasKey(key))
        .isPresent();
  }

  /** Reserves the keys on every shard, or on none. */
  private CompletableFuture<Optional<StateLimit>> reserveKeys(
      Map<Integer, LeaderOperation.KeyRequest> requestsByShard) {
    Map<Integer, CompletableFuture<Optional<StateLimit>>> callsByShard = new HashMap<>();
    requestsByShard.forEach(
        (shard, request) ->
            callsByShard.put(shard, leaders.call(LeaderOperation.RESERVE_KEYS, shard, request)));
    return CompletableFuture.allOf(callsByShard.values().toArray(CompletableFuture<?>[]::new))
        .thenCompose(
            unused -> {
              Optional<StateLimit> limit =
                  callsByShard.values().stream().flatMap(call -> call.join().stream()).findFirst();
              if (limit.isEmpty()) {
                return completedFuture(limit);
              }
              // A reservation whose cancellation fails expires.
              return CompletableFuture.allOf(
                      requestsByShard.entrySet().stream()
                          .filter(
                              request ->
                                  requireNonNull(callsByShard.get(request.getKey()))
                                      .join()
                                      .isEmpty())
                          .map(
                              accepted ->
                                  leaders.call(
                                      LeaderOperation.CANCEL_RESERVATIONS,
                                      accepted.getKey(),
                                      accepted.getValue()))
                          .toArray(CompletableFuture<?>[]::new))
                  .handle((cancelled, failure) -> limit);
            });
  }
}
