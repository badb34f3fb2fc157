package dev.headstart.system.fault;

import dev.headstart.system.fault.History.Body;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Sends batches by the retry rules of docs/http-api.md, and records every attempt. It also repeats
 * some acknowledged batches, as a producer does whose answer was lost, and reuses the sequence of
 * some others. Thread-safe.
 */
final class RecordingBatchSender {
  private static final int REPEAT_INTERVAL = 100;
  private static final int CANCELLATION_INTERVAL = 5;
  private static final IntPredicate IS_FINAL = Set.of(200, 400, 409, 413)::contains;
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
   * Returns whether the batch was acknowledged. A batch refused on its first attempt is abandoned,
   * and some are cancelled after an unknown outcome.
   */
  boolean sendBatch(String producer, Batch batch) throws InterruptedException {
    int sequence = batch.getContent().sequence();
    int status = sendUntil(anyStatus -> true, producer, batch, Body.MESSAGES);
    boolean abandoned =
        status == 429
            || (status != 200
                && sequence % CANCELLATION_INTERVAL == 0
                && sendUntil(IS_FINAL, producer, batch, Body.EMPTY) == 200);
    if (!abandoned && !IS_FINAL.test(status)) {
      status = sendUntil(IS_FINAL, producer, batch, Body.MESSAGES);
    }
    if (status == 200 && sequence % REPEAT_INTERVAL == 1) {
      sendUntil(IS_FINAL, producer, batch, Body.MESSAGES);
    } else if (status == 200 && sequence % REPEAT_INTERVAL == 2) {
      sendUntil(IS_FINAL, producer, batch, Body.CONFLICTING);
    }
    // The producer's next batch starts at a later millisecond, which makes their order checkable.
    clock.sleepUntil(clock.getNowMs() + 1);
    return status == 200;
  }

  /** Sends {@code body} to one broker after another, and returns the first status that is final. */
  private int sendUntil(IntPredicate isFinal, String producer, Batch batch, Body body)
      throws InterruptedException {
    // A broker that has not yet applied the sequence would count a conflicting body as demand.
    String query = body == Body.CONFLICTING ? "?reported=true" : "";
    String path = "/v1/producers/" + producer + "/batches/" + batch.getContent().sequence() + query;
    byte[] bytes =
        switch (body) {
          case MESSAGES -> batch.getContent().encodeBody();
          case EMPTY -> new byte[0];
          case CONFLICTING -> new BatchContent(0, BatchContent.KEY_COUNT, 0, "", "").encodeBody();
        };
    while (true) {
      int failureCount = batch.getFailureCount();
      int pinned = pinnedBroker;
      int broker =
          pinned == BrokerPool.NO_BROKER ? brokers.chooseBroker(batch.getNextBroker()) : pinned;
      long startMs = clock.getNowMs();
      BrokerPool.Response response =
          brokers.sendRequest(broker, "PUT", path, bytes, BrokerPool.getTimeoutMs(failureCount));
      int status = response.status();
      batch.addAttempt(
          new History.Attempt(
              body,
              broker,
              startMs,
              clock.getNowMs(),
              status,
              response.body().path("accepted").asInt(),
              response.body().path(status == 429 ? "reason" : "detail").asText(),
              response.hasRetryAfter()));
      if (isFinal.test(status)) {
        return status;
      }
      Thread.sleep(RETRY_DELAY_MS * Math.min(failureCount, 20));
    }
  }
}
