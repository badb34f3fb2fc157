package dev.headstart.system.fault;

import java.util.Set;

/**
 * Sends batches by the retry rules of docs/http-api.md, and records every attempt. It also repeats
 * some acknowledged batches, as a producer does whose answer was lost. Thread-safe.
 */
final class RecordingBatchSender {
  private static final int REPEAT_INTERVAL = 100;
  private static final long RETRY_DELAY_MS = 25;

  private final BrokerPool brokers;
  private final RunClock clock;
  private volatile int pinnedBroker = BrokerPool.NO_BROKER;

  RecordingBatchSender(BrokerPool brokers, RunClock clock) {
    this.brokers = brokers;
    this.clock = clock;
  }

  /** Sends all batches to {@code broker}; {@link BrokerPool#NO_BROKER} restores the rotation. */
  void pinBroker(int broker) {
    pinnedBroker = broker;
  }

  /**
   * Returns whether the batch was acknowledged. A batch refused on its first attempt is abandoned.
   */
  boolean sendBatch(String producer, Batch batch) throws InterruptedException {
    int sequence = batch.getContent().sequence();
    boolean acknowledged = sendUntilFinalAnswer(producer, batch, sequence);
    if (acknowledged && sequence % REPEAT_INTERVAL == 1) {
      sendUntilFinalAnswer(producer, batch, sequence + 1);
    }
    // The producer's next batch starts at a later millisecond, which makes their order checkable.
    clock.sleepUntil(clock.getNowMs() + 1);
    return acknowledged;
  }

  private boolean sendUntilFinalAnswer(String producer, Batch batch, int firstBroker)
      throws InterruptedException {
    String path = "/v1/producers/" + producer + "/batches/" + batch.getContent().sequence();
    byte[] body = batch.getContent().encodeBody();
    int broker = firstBroker;
    for (int failureCount = 0; ; failureCount++, broker++) {
      int pinned = pinnedBroker;
      broker = pinned == BrokerPool.NO_BROKER ? brokers.chooseBroker(broker) : pinned;
      long startMs = clock.getNowMs();
      BrokerPool.Response response =
          brokers.sendRequest(broker, "PUT", path, body, BrokerPool.getTimeoutMs(failureCount));
      int status = response.status();
      batch.addAttempt(
          new History.Attempt(
              broker,
              startMs,
              clock.getNowMs(),
              status,
              response.body().path("accepted").asInt(),
              response.body().path(status == 429 ? "reason" : "detail").asText(),
              response.hasRetryAfter()));
      if (Set.of(200, 400, 409, 413).contains(status) || (status == 429 && failureCount == 0)) {
        return status == 200;
      }
      Thread.sleep(RETRY_DELAY_MS * Math.min(failureCount, 20));
    }
  }
}
