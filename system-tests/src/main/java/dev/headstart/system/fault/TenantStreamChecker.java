package dev.headstart.system.fault;

import java.io.IOException;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Checks that a tenant's stream of one shard is exactly its part of the operator's. Thread-safe.
 */
final class TenantStreamChecker {
  private static final long RETRY_DELAY_MS = 50;

  private final RecordedTenant tenant;
  private final ShardOutput output;
  private final Violations violations;
  private final BitSet ownedIndexes = new BitSet();
  private final AtomicLong nextOffset = new AtomicLong();

  TenantStreamChecker(RecordedTenant tenant, ShardOutput output, Violations violations) {
    this.tenant = tenant;
    this.output = output;
    this.violations = violations;
  }

  /** Observes a record of the operator's stream. */
  synchronized void addRecord(OutputRecord record) {
    if (RecordedTenant.findOwner(record.match()) == tenant) {
      ownedIndexes.set((int) output.getRecordCount());
    }
  }

  /** Follows the stream across the brokers, until the thread is interrupted. */
  void followStream(BrokerPool brokers) throws InterruptedException {
    for (int attemptCount = 0; ; attemptCount++) {
      int broker = brokers.chooseBroker(RecordedTenant.ALL.indexOf(tenant) + attemptCount);
      String path =
          "/v1/scores?shard=%1$d&from=%1$d:%2$d".formatted(output.getShard(), nextOffset.get());
      int status = brokers.readLines(broker, tenant, path, this::checkLine);
      if (status >= 400 && status < 500) {
        violations.addViolation(
            Promise.TENANT_ISOLATION,
            "broker %d answered %d to %s of %s".formatted(broker, status, path, tenant));
      }
      Thread.sleep(RETRY_DELAY_MS);
    }
  }

  void checkLine(byte[] line) throws IOException, InterruptedException {
    OutputRecord record = OutputRecord.parseLine(line, 0, line.length);
    while (output.getOffset(output.getRecordCount() - 1) < record.offset()) {
      Thread.sleep(RETRY_DELAY_MS);
    }
    long index = output.getIndex(record.offset());
    if (index != findExpectedIndex()) {
      violations.addViolation(
          Promise.TENANT_ISOLATION,
          tenant + " expected index " + findExpectedIndex() + ": " + record);
    }
    output.compareLine(index, line, 0, line.length);
    nextOffset.set(record.offset() + 1);
  }

  /** Waits until the tenant has read all of its records that the operator has read. */
  void awaitRecords() throws InterruptedException {
    while (findExpectedIndex() >= 0) {
      Thread.sleep(RETRY_DELAY_MS);
    }
  }

  private synchronized int findExpectedIndex() {
    long offset = nextOffset.get();
    return ownedIndexes.nextSetBit(offset == 0 ? 0 : (int) output.getIndex(offset - 1) + 1);
  }
}
