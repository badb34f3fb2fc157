package dev.headstart.workload.replay;

import dev.headstart.client.OffsetSequenceException;
import dev.headstart.client.ScoreSource;
import dev.headstart.client.ScoredMessage;
import dev.headstart.client.Subscription;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.workload.TaskGroup;
import dev.headstart.workload.audit.InspectedRecords;
import dev.headstart.workload.audit.ShardAuditor;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The receiving side of a replay for one shard. The threads that decode records also inspect them;
 * another checks their order and measures their latency. A record arrives when the audit takes it
 * from the queue.
 */
final class ShardReceiver {
  private static final int MAX_QUEUED_CHUNKS = 32;

  private final ReplayContext context;
  private final ReceiveSettings settings;
  private final OwnDelays delays;
  private final int shard;
  private final ShardAuditor auditor;

  /** What the stripes' threads have inspected, by first offset, until the merge reaches it. */
  private final Map<Long, InspectedRecords> inspectedByOffset = new ConcurrentHashMap<>();

  private final BlockingQueue<InspectedRecords> queue = new ArrayBlockingQueue<>(MAX_QUEUED_CHUNKS);

  ShardReceiver(ReplayContext context, ReceiveSettings settings, OwnDelays delays, int shard) {
    this.context = context;
    this.settings = settings;
    this.delays = delays;
    this.shard = shard;
    auditor = context.auditor().getShardAuditor(shard);
  }

  void startReceiving(TaskGroup tasks, long startOffset) {
    tasks.startLoop(
        "read-" + shard, () -> readChunks(Subscription.startShardAt(shard, startOffset)));
    tasks.startLoop("audit-" + shard, this::auditChunks);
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

  private void readChunks(Subscription subscription) throws IOException, InterruptedException {
    try (ScoreSource consumer =
        settings.stripeCount() > 1
            ? context
                .client()
                .openParallelConsumer(subscription, settings.stripeCount(), this::inspectAhead)
            : context
                .client()
                .openConsumer(subscription, listReplicaUrls(context.initialStatus(), shard))) {
      while (!consumer.isFinished()) {
        List<ScoredMessage> messages = consumer.pollMessages();
        if (!messages.isEmpty()) {
          InspectedRecords inspected = inspectedByOffset.remove(messages.get(0).offset());
          queue.put(inspected != null ? inspected : auditor.inspectRecords(messages));
        }
      }
    } catch (OffsetSequenceException e) {
      context.auditor().recordOffsetViolation(e);
      throw e;
    }
  }

  private void inspectAhead(List<ScoredMessage> messages) {
    inspectedByOffset.put(messages.get(0).offset(), auditor.inspectRecords(messages));
  }

  /** The audit has delayed a record by no more than the time since its queue was last empty. */
  private void auditChunks() throws InterruptedException {
    for (long busySinceUs = 0; ; ) {
      boolean isIdle = queue.isEmpty();
      InspectedRecords chunk = queue.take();
      long arrivalUs = context.clock().getTimeUs();
      busySinceUs = isIdle ? arrivalUs : busySinceUs;
      long lastScheduledUs = auditChunk(chunk, arrivalUs);
      if (lastScheduledUs != ShardAuditor.NOT_COUNTED) {
        delays.addDelay(chunk.getCount(), arrivalUs - Math.max(busySinceUs, lastScheduledUs));
      }
    }
  }

  /** Returns the latest scheduled time in {@code chunk}, or {@link ShardAuditor#NOT_COUNTED}. */
  private long auditChunk(InspectedRecords chunk, long arrivalUs) {
    long lastScheduledUs = ShardAuditor.NOT_COUNTED;
    Measurement.Bucket bucket = null;
    long count = 0;
    for (int index = 0; index < chunk.getCount(); index++) {
      long scheduledUs = auditor.checkRecord(chunk, index, arrivalUs);
      if (scheduledUs == ShardAuditor.NOT_COUNTED) {
        continue;
      }
      int second = (int) (scheduledUs / 1_000_000);
      long latencyMs = settings.roundLatencyMs(arrivalUs - scheduledUs);
      lastScheduledUs = Math.max(lastScheduledUs, scheduledUs);
      if (bucket == null
          || bucket.latencyMs() != latencyMs
          || bucket.second() != second
          || !bucket.match().equals(chunk.getMatch(index))) {
        if (bucket != null) {
          context.recorder().addScored(bucket, count);
        }
        bucket =
            new Measurement.Bucket(
                Measurement.Outcome.SCORED, chunk.getMatch(index), second, latencyMs);
        count = 0;
      }
      count++;
    }
    if (bucket != null) {
      context.recorder().addScored(bucket, count);
    }
    return lastScheduledUs;
  }
}
