package dev.headstart.broker.shard;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The documented behaviour of one shard without expiry, written with none of the production code.
 */
public final class ShardModel {
  private final Map<String, BatchId> latestBatches = new HashMap<>();
  private final Map<List<String>, ShardFixtures.Output> latestOutputs = new HashMap<>();
  private final List<ShardFixtures.Message> messages = new ArrayList<>();
  private final List<ShardFixtures.Output> outputs = new ArrayList<>();

  public Registration.Outcome append(BatchId batch, List<ShardFixtures.Message> batchMessages) {
    BatchId latest = latestBatches.get(batch.producer());
    if (latest != null && latest.sequence() >= batch.sequence()) {
      return latest.equals(batch) ? Registration.Outcome.RETRY : Registration.Outcome.CONFLICT;
    }
    latestBatches.put(batch.producer(), batch);
    messages.addAll(batchMessages);
    return Registration.Outcome.NEW;
  }

  /** Scores {@code offset} if it is the next unscored one. */
  public void addScore(long offset, float score) {
    if (offset != outputs.size()) {
      return;
    }
    ShardFixtures.Message message = messages.get(outputs.size());
    List<String> key = Arrays.asList(message.match(), message.player());
    ShardFixtures.Output previous = latestOutputs.get(key);
    Double keyScore = previous == null ? null : previous.keyScore();
    if (!Float.isNaN(score)) {
      double weight = Math.max(0.01, 1.0 / (previous == null ? 1 : previous.keySequence() + 1));
      keyScore = keyScore == null ? score : keyScore + weight * (score - keyScore);
    }
    ShardFixtures.Output output =
        new ShardFixtures.Output(
            offset,
            message,
            Float.isNaN(score) ? null : score,
            previous == null ? 1 : previous.keySequence() + 1,
            keyScore);
    latestOutputs.put(key, output);
    outputs.add(output);
  }

  public List<ShardFixtures.Message> getMessages() {
    return messages;
  }

  public List<ShardFixtures.Output> getOutputs() {
    return outputs;
  }
}
