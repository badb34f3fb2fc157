package dev.headstart.broker.control.shadow;

import dev.headstart.broker.shard.ShardStatistics;
import dev.headstart.core.config.HeadstartConfig;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the control plane knows about workers and the backlog. The defaults describe a real cluster,
 * whose agents, dispatcher and shards are the only sources. {@link ShadowQueue} replaces them with
 * a simulation. Implementations are thread-safe.
 */
public interface ScoringModel {
  static ScoringModel create(HeadstartConfig config, long nowMs) {
    return config.cluster().shadow() ? new ShadowQueue(config, nowMs) : new ScoringModel() {};
  }

  /** Returns whether the workers are real, and so have agents and connect to the dispatcher. */
  default boolean hasRealWorkers() {
    return true;
  }

  /** Adds the messages that a broker has admitted since its previous report. */
  default void addMessages(double count) {}

  /** Sets the number of hot workers that the controller has published. */
  default void setWorkerCount(int count) {}

  /** Ends the digest interval at {@code nowMs}. */
  default void finishInterval(long nowMs) {}

  default int getSimulatedWorkerCount() {
    return 0;
  }

  /** Returns the latency of a message that is admitted now, or null if the shards measure it. */
  default @Nullable Long getSimulatedLatencyMs() {
    return null;
  }

  /** Returns the statistics on which admission and the controller act. */
  default List<ShardStatistics> adjustStatistics(List<ShardStatistics> shards) {
    return shards;
  }
}
