package dev.headstart.system.fault;

import dev.headstart.system.fault.BatchFormat.Route;
import dev.headstart.system.fault.History.Body;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Sends batches by the retry rules of docs/http-api.md and docs/sending.md, and records every
 * attempt. It also repeats some acknowledged batches, as a producer does whose answer was lost, and
 * reuses the sequence or key of some others. Thread-safe.
 */
final class RecordingBatchSender {
  private static final int REPEAT_INTERVAL = 100;
  private static final int KEYED_REPEAT_INTERVAL = 10;
  private static final int CANCELLATION_INTERVAL = 5;
  private static final IntPredicate IS_FINAL = Set.of(200, 400, 403, 409, 413, 501)::contains;
  private static final long RETRY_DELAY_MS = 25;

  /** If tenants shared a producer id, its sequence would decrease by this, and get 409. */
  private static final long TENANT_SEQUENCE_STEP = 1_000_000_000;

  private final BrokerPool brokers;
  private final RunClock clock;
  private final RecorderOptions options;
  private volatile int pinnedBroker = BrokerPool.NO_BROKER;

  RecordingBatchSender(BrokerPool brokers, RunClock clock, RecorderOptions options) {
    this.brokers = brokers;
    this.clock = clock;
    this.options = options;
  }

  /** Sends all batches to {@code broker}; {@link BrokerPool#NO_BROKER} restores the rotation. */
  void pinBroker(int broker) {
    pinnedBroker = broker;
  }

  /**
   * Returns whether the batch was acknowledged. A batch refused on its first attempt is abandoned,
   * as is one without a sequence or key, and some are cancelled after an unknown outcome.
   */
  boolean sendBatch(String producer, Batch batch) throws InterruptedException {
    batch.setProducer(producer);
    int sequence = batch.getContent().sequence();
    BatchFormat format = batch.getContent().format();
    if (format.sender() != RecordedTenant.DEFAULT && sequence % REPEAT_INTERVAL == 3) {
      sendUntil(IS_FINAL, batch, Body.FOREIGN);
    }
    int status = sendUntil(anyStatus -> true, batch, Body.MESSAGES);
    boolean abandoned =
        status == 429
            || format.route() == Route.UNKEYED
            || (status != 200
                && format.route() == Route.NUMBERED
                && sequence % CANCELLATION_INTERVAL == 0
                && sendUntil(IS_FINAL, batch, Body.EMPTY) == 200);
    if (!abandoned && !IS_FINAL.test(status)) {
      status = repeatBatch(batch);
    }
    if (status == 200 && !abandoned) {
      int phase =
          sequence % (format.route() == Route.KEYED ? KEYED_REPEAT_INTERVAL : REPEAT_INTERVAL);
      if (phase == 1 || phase == 2) {
        sendUntil(IS_FINAL, batch, phase == 1 ? Body.MESSAGES : Body.CONFLICTING);
      }
    }
    // The producer's next batch starts at a later millisecond, which makes their order checkable.
    clock.sleepUntil(clock.getNowMs() + 1);
    return status == 200;
  }

  /** Sends a batch again under its sequence or key, and returns the final status. */
  int repeatBatch(Batch batch) throws InterruptedException {
    return sendUntil(IS_FINAL, batch, Body.MESSAGES);
  }

  /** Sends {@code body} to one broker after another, and returns the first status that is final. */
  private int sendUntil(IntPredicate isFinal, Batch batch, Body body) throws InterruptedException {
    while (true) {
      int failureCount = batch.getFailureCount();
      int pinned = pinnedBroker;
      int broker =
          pinned == BrokerPool.NO_BROKER ? brokers.chooseBroker(batch.getNextBroker()) : pinned;
      long startMs = clock.getNowMs();
      BrokerPool.Response response =
          sendRequest(broker, batch, body, BrokerPool.getTimeoutMs(failureCount));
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

  private BrokerPool.Response sendRequest(int broker, Batch batch, Body body, long timeoutMs) {
    int sequence = batch.getContent().sequence();
    BatchFormat format = batch.getContent().format();
    BatchContent content =
        switch (body) {
          case MESSAGES -> batch.getContent();
          case EMPTY -> new BatchContent(0, 0, 0, "", "", format);
          case CONFLICTING -> new BatchContent(0, BatchContent.KEY_COUNT, 0, "", "", format);
          case FOREIGN ->
              new BatchContent(
                  0, BatchContent.KEY_COUNT, 0, "", "", format.withSender(RecordedTenant.DEFAULT));
        };
    Map<String, String> headers = new HashMap<>(brokers.getHeaders(format.sender()));
    if (format.binary()) {
      headers.put("Content-Type", BinaryBody.CONTENT_TYPE);
    }
    String path;
    if (format.route() == Route.NUMBERED) {
      long sentSequence =
          sequence + RecordedTenant.ALL.indexOf(format.sender()) * TENANT_SEQUENCE_STEP;
      // A broker that has not yet applied the sequence would count a conflicting body as demand.
      String query = body == Body.CONFLICTING ? "?reported=true" : "";
      path = "/v1/producers/" + batch.getProducer() + "/batches/" + sentSequence + query;
    } else {
      path = "/v1/messages";
    }
    if (format.route() == Route.KEYED) {
      // Every tenant uses the same keys, for different bodies.
      int key = options.hasTenantTokens() ? BatchFormat.getRound(sequence) : sequence;
      headers.put("Idempotency-Key", "key-" + key);
    }
    byte[] bytes;
    if (format.binary()) {
      // The retry of a numbered batch may have other chunks. A key's body must keep its bytes.
      int variant = sequence + (format.route() == Route.NUMBERED ? batch.getAttemptCount() : 0);
      bytes = BinaryBody.encodeBody(content, options.shardCount(), variant % 2 == 0);
    } else {
      bytes = content.encodeBody();
    }
    String method = format.route() == Route.NUMBERED ? "PUT" : "POST";
    return brokers.sendRequest(broker, method, path, headers, bytes, timeoutMs);
  }
}
