package dev.headstart.workload.replay;

import dev.headstart.client.OffsetSequenceException;
import dev.headstart.client.ScoreConsumer;
import dev.headstart.client.ScoredMessage;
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
 * The receiving side of a replay for one shard. One thread reads and decodes; another audits each
 * record and measures its latency. A record arrives when the audit takes it from the queue.
 */
final class ShardReceiver {
  private static final int MAX_QUEUED_CHUNKS = 32;

  private final ReplayContext context;
  private final ShardAuditor auditor;
  private final BlockingQueue<List<ScoredMessage>> queue =
      new ArrayBlockingQueue<>(MAX_QUEUED_CHUNKS);

  private ShardReceiver(ReplayContext context, int shard) {
    this.context = context;
    auditor = context.auditor().getShardAuditor(shard);
  }

  static void startReceiving(ReplayContext context, TaskGroup tasks, int shard, long startOffset) {
    ShardReceiver receiver = new ShardReceiver(context, shard);
    Subscription subscription = Subscription.startShardAt(shard, startOffset);
    List<URI> urls = listReplicaUrls(context.initialStatus(), shard);
    tasks.startLoop("read-" + shard, () -> receiver.readChunks(subscription, urls));
    tasks.startLoop("audit-" + shard, receiver::auditChunks);
  }

  /** A replica reads locally. Followers come first, since the leader is the busiest. */
  private static List<URI> listReplicaUrls(ClusterStatus status, int shardId) {
    ClusterStatus.Shard shard = status.shards().get(shardId);
    List<Integer> replicas = new ArrayList<>(new TreeSet<>(shard.replicas()));
    Collections.rotate(replicas, -(replicas.indexOf(shard.leader()) + 1));
    return replicas.stream()
        .flatMap(id -> status.brokers().stream().filter(broker -> broker.id() == id))
        .map(broker -> URI.create(broker.url()))
        .toList();
  }

  private void readChunks(Subscription subscription, List<URI> urls)
      throws IOException, InterruptedException {
    try (ScoreConsumer consumer = context.client().openConsumer(subscription, urls)) {
      while (!consumer.isFinished()) {
        queue.put(consumer.pollMessages());
      }
    } catch (OffsetSequenceException e) {
      context.auditor().recordOffsetViolation(e);
      throw e;
    }
  }

  private void auditChunks() throws InterruptedException {
    while (true) {
      auditChunk(queue.take(), context.clock().getTimeUs());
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
