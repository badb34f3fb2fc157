package dev.headstart.broker.rpc;

import java.util.function.LongSupplier;

/** Supplies the cluster's Unix time in milliseconds. */
@FunctionalInterface
public interface ClusterTimeSource extends LongSupplier {
  /** Returns false while one wrong clock could determine the time, which no shard may store. */
  default boolean isConfirmed() {
    return true;
  }
}
