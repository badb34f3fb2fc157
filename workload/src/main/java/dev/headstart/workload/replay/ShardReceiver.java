package dev.headstart.workload.replay;

import dev.headstart.client.OffsetSequenceException;
import dev.headstart.client.ScoreConsumer;
import dev.headstart.client.ScoredMessage;
import dev.headstart.client.Stripe;
import dev.headstart.client.Subscription;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.workload.TaskGroup;
import dev.headstart.workload.audit.ShardAuditor;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;

/**
 * The receiving side of a replay for one shard. One thread per stripe reads and decodes; another
 * merges the stripes in offset order, audits each record and measures its latency. A record arrives
 * when the merge delivers it, so waiting for another stripe counts.
 */
final class ShardReceiver {
  private static final int MAX_QUEUED_CHUNKS = 64;

  private final ReplayContext context;
  private final ShardAuditor auditor;
  private final List<BlockingQueue<List<ScoredMessage>>> stripeQueues = new ArrayList<>();

  private ShardReceiver(ReplayContext context, int shard) {
    this.context = context;
    auditor = context.auditor().getShardAuditor(shard);
  }

  static void startReceiving(ReplayContext context, TaskGroup tasks, int shard, long startOffset) {
    ShardReceiver receiver = new ShardReceiver(context, shard);
    int stripeCount = context.settings().stripeCount();
    for (int index = 0; index < stripeCount; index++) {
      BlockingQueue<List<ScoredMessage>> queue = new ArrayBlockingQueue<>(MAX_QUEUED_CHUNKS);
      receiver.stripeQueues.add(queue);
      Subscription subscription =
          Subscription.startShardAt(shard, startOffset).withStripe(new Stripe(index, stripeCount));
      List<URI> urls = listReplicaUrls(context.initialStatus(), shard, index);
      tasks.startLoop(
          "read-" + shard + "-" + index, () -> receiver.readStripe(subscription, urls, queue));
    }
    tasks.startLoop("audit-" + shard, () -> receiver.mergeStripes(startOffset));
  }

  /**
   * A replica reads locally. The first stripes go to followers, since the leader is the busiest.
   */
  private static List<URI> listReplicaUrls(ClusterStatus status, int shardId, int stripeIndex) {
    ClusterStatus.Shard shard = status.shards().get(shardId);
    List<Integer> replicas = new ArrayList<>(new TreeSet<>(shard.replicas()));
    Collections.rotate(replicas, -(replicas.indexOf(shard.leader()) + 1 + stripeIndex));
    return replicas.stream()
        .flatMap(id -> status.brokers().stream().filter(broker -> broker.id() == id))
        .map(broker -> URI.create(broker.url()))
        .toList();
  }

  /** Queues chunks that do not cross a block boundary. */
  private void readStripe(
      Subscription subscription, List<URI> urls, BlockingQueue<List<ScoredMessage>> queue)
      throws IOException, InterruptedException {
    try (ScoreConsumer consumer = context.client().openConsumer(subscription, urls)) {
      while (!consumer.isFinished()) {
        List<ScoredMessage> messages = consumer.pollMessages();
        for (int from = 0; from < messages.size(); ) {
          int restOfBlock =
              Stripe.BLOCK_SIZE - (int) (messages.get(from).offset() % Stripe.BLOCK_SIZE);
          int to = Math.min(messages.size(), from + restOfBlock);
          queue.put(messages.subList(from, to));
          from = to;
        }
      }
    } catch (OffsetSequenceException e) {
      context.auditor().recordOffsetViolation(e);
      throw e;
    }
  }

  private void mergeStripes(long startOffset) throws InterruptedException {
    long offset = startOffset;
    while (true) {
      List<ScoredMessage> chunk =
          stripeQueues.get((int) (offset / Stripe.BLOCK_SIZE % stripeQueues.size())).take();
      auditChunk(chunk, context.clock().getTimeUs());
      offset += chunk.size();
    }
  }

  private void auditChunk(List<ScoredMessage> chunk, long arrivalUs) {
    Measurement.Bucket bucket = null;
    long count = 0;
    for (ScoredMessage message : chunk) {
      long scheduledUs = auditor.checkRecord(message, arrivalUs);
      if (scheduledUs == ShardAuditor.NOT_COUNTED) {
        continue;
      }
      int second = (int) (scheduledUs / 1_000_000);
      long latencyMs = Math.max(0, (arrivalUs - scheduledUs + 999) / 1000);
      if (bucket == null
          || bucket.latencyMs() != latencyMs
          || bucket.second() != second
          || !bucket.match().equals(message.match())) {
        if (bucket != null) {
          context.recorder().addScored(bucket, count);
        }
        bucket =
            new Measurement.Bucket(Measurement.Outcome.SCORED, message.match(), second, latencyMs);
        count = 0;
      }
      count++;
    }
    if (bucket != null) {
      context.recorder().addScored(bucket, count);
    }
  }
}
