package dev.headstart.workload.audit;

import java.util.TreeSet;

/** The producers' side of the audit in a replay whose parts share a shard. Thread-safe. */
public final class SharedSender {
  private final String runPrefix;
  private final int part;
  private final TreeSet<Integer> openBatches = new TreeSet<>();
  private int batchCount;
  private long acknowledgedCount;

  /** Not thread-safe. */
  public final class Batch implements BatchRecord {
    private final int producer;
    private final int number;
    private final int settledBatchCount;
    private int size;

    private Batch(int producer, int number, int settledBatchCount) {
      this.producer = producer;
      this.number = number;
      this.settledBatchCount = settledBatchCount;
    }

    @Override
    public String getIdPrefix(long firstNumber) {
      return new SharedId(part, producer, number, settledBatchCount, firstNumber - size)
          .formatPrefix(runPrefix);
    }

    @Override
    public int addMessage(String player, String text, long scheduledTimeUs) {
      return size++;
    }
  }

  public SharedSender(long startTimeMs, int part) {
    runPrefix = SharedId.formatRunPrefix(startTimeMs);
    this.part = part;
  }

  public synchronized Batch createBatch(int producer) {
    openBatches.add(batchCount);
    return new Batch(producer, batchCount++, openBatches.first());
  }

  public synchronized void recordOutcome(Batch batch, boolean isAcknowledged) {
    openBatches.remove(batch.number);
    acknowledgedCount += isAcknowledged ? batch.size : 0;
  }

  public synchronized long getAcknowledgedCount() {
    return acknowledgedCount;
  }
}
