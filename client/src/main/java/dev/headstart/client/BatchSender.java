package dev.headstart.client;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.StringJoiner;
import org.apache.hc.core5.http.HttpEntity;
import org.jspecify.annotations.Nullable;

/**
 * One producer id: sends one batch at a time, and resends the same bytes under the same sequence
 * until the outcome is known. Not thread-safe.
 *
 * <p>An error describes one delivery of a request, and a proxy may have made another. So a batch
 * counts as unsaved only after an empty batch has taken its sequence
 * (journal/cancelled-batches.md).
 *
 * <p>Each batch names the timeline of the first acknowledgement, and so fails with 409 once a
 * recovery or restore may have lost an earlier one. {@link FormatNegotiator} chooses its format.
 */
public final class BatchSender {
  /** What to do about a 429. */
  public enum RefusalPolicy {
    /** Wait for {@code retry_after_ms} and resend. */
    RETRY,
    /** Give the batch up, unless some attempt has registered it. */
    ABANDON,
    /** {@link #ABANDON} if the first attempt is refused, and otherwise {@link #RETRY}. */
    ABANDON_FIRST_ATTEMPT
  }

  /**
   * The known outcome of a batch.
   *
   * @param refusalReason null if the batch is saved; otherwise nothing of it is
   */
  public record Outcome(int acceptedCount, @Nullable String refusalReason) {}

  private final HttpTransport transport;
  private final String producerId;
  private final String targetPrefix;
  private final Affinity affinity;
  private long sequence;
  private @Nullable Long batchStartMs;
  private @Nullable String timelineId;
  private @Nullable LineSequencer sequencer;
  private long refusedMs;
  private boolean hasUnknownAttempt;
  private boolean outcomeUnknown;
  private long encodingNs;

  /** The answer to a binary batch whose messages must now go as JSON. */
  private @Nullable Response chunksRejection;

  BatchSender(HttpTransport transport, String producerId, Affinity affinity) {
    this.transport = transport;
    this.affinity = affinity;
    this.producerId = producerId;
    targetPrefix = "/v1/producers/" + Request.encodeComponent(producerId) + "/batches/";
  }

  /**
   * Sends the first {@code length} bytes of {@code jsonLines} as the next batch. They stay JSON, so
   * the caller can repeat the batch with any HTTP client.
   *
   * @throws RequestRejectedException on a 4xx other than 408 and 429
   * @throws IOException after the retry timeout; see {@link #isOutcomeUnknown}
   */
  public Outcome sendBatch(byte[] jsonLines, int length, RefusalPolicy policy) throws IOException {
    BatchPayload content = new BatchPayload.Lines(jsonLines, length, /* isConvertible= */ false);
    return sendContent(content, policy, Duration.ZERO, 0, createFailover()).orElseThrow();
  }

  /** Like {@link #sendBatch(byte[], int, RefusalPolicy)}, without JSON or an object per message. */
  public Outcome sendBatch(MessageBatch batch, RefusalPolicy policy) throws IOException {
    BatchPayload content = new BatchPayload.Block(batch.messages);
    Failover failover = createFailover();
    Optional<Outcome> outcome = sendContent(content, policy, Duration.ZERO, 0, failover);
    return outcome.isPresent()
        ? outcome.get()
        : sendContent(content, policy, Duration.ZERO, 0, failover).orElseThrow();
  }

  /** Returns how long the latest batch took to convert and compress, before it was sent. */
  public Duration getEncodingTime() {
    return Duration.ofNanos(encodingNs);
  }

  /**
   * Retries a 429 for {@code refusalTimeout} before {@code policy} may abandon the batch.
   *
   * @param earlierRefusedMs the {@link #getRefusedMs} of a batch that had all these lines, or 0
   * @return empty if the binary form was rejected and cancelled; the next batch then goes as JSON
   */
  Optional<Outcome> sendLines(
      byte[] jsonLines,
      int length,
      RefusalPolicy policy,
      Duration refusalTimeout,
      long earlierRefusedMs,
      Failover failover)
      throws IOException {
    Optional<Outcome> outcome =
        sendContent(
            createContent(jsonLines, length), policy, refusalTimeout, earlierRefusedMs, failover);
    if (sequencer != null && outcome.isPresent() && outcome.get().refusalReason() == null) {
      sequencer.addSavedLines(jsonLines, length);
    }
    return outcome;
  }

  private Optional<Outcome> sendContent(
      BatchPayload content,
      RefusalPolicy policy,
      Duration refusalTimeout,
      long earlierRefusedMs,
      Failover failover)
      throws IOException {
    if (outcomeUnknown) {
      throw new IllegalStateException(
          "the outcome of sequence " + sequence + " is unknown; use a new producer id");
    }
    sequence = sequencer == null ? sequence + 1 : sequencer.takeSequence();
    refusedMs = earlierRefusedMs;
    hasUnknownAttempt = false;
    Response earlierRejection = chunksRejection;
    chunksRejection = null;
    long encodingStartNs = System.nanoTime();
    HttpEntity chunks = earlierRejection == null ? transport.formats.encodeChunks(content) : null;
    HttpEntity body = chunks == null ? transport.formats.encodeJson(content) : chunks;
    long startNs = System.nanoTime();
    encodingNs = startNs - encodingStartNs;
    batchStartMs = System.currentTimeMillis();
    Request request = createRequest(body, refusedMs);
    for (boolean isRetry = false; ; isRetry = true) {
      Response response = sendRequest(failover, request);
      Acknowledgement acknowledgement = response.findAcknowledgement().orElse(null);
      if (acknowledgement != null) {
        outcomeUnknown = false;
        if (acknowledgement.isShadow() && !transport.allowsShadow) {
          throw response.toException();
        }
        if (earlierRejection != null) {
          transport.formats.recordJsonSuccess(earlierRejection);
        }
        return Optional.of(new Outcome(acknowledgement.messageCount(), null));
      }
      IOException failure = response.toException();
      if (response.status == 409 || response.status == 410) {
        outcomeUnknown |= response.status == 410 || response.toException().isTimelineChanged();
        throw failure;
      }
      boolean isFirstAttempt = !isRetry && !outcomeUnknown;
      boolean isRefusal = response.status == 429;
      refusedMs = refusedMs == 0 ? response.toException().getRefusedMs() : refusedMs;
      boolean abandons =
          isRefusal
              && System.nanoTime() - startNs >= refusalTimeout.toNanos()
              && (policy == RefusalPolicy.ABANDON
                  || (policy == RefusalPolicy.ABANDON_FIRST_ATTEMPT && isFirstAttempt));
      outcomeUnknown = true;
      if (isRefusal && !abandons) {
        try {
          delayRetry(failover, response);
          if (!hasUnknownAttempt) {
            // Refusals saved nothing, so their age does not count.
            batchStartMs = System.currentTimeMillis();
            request =
                new Request(
                    request.role(),
                    request.method(),
                    request.target(),
                    request.body(),
                    batchStartMs);
          }
          continue;
        } catch (IOException timeout) {
          failure = timeout;
        }
      }
      Response cancellation = cancelSequence(failover);
      if (cancellation.findAcknowledgement().isPresent()) {
        outcomeUnknown = false;
        if (abandons) {
          return Optional.of(new Outcome(0, response.getField("reason").asText("unknown")));
        }
        // JSON would exceed a limit on the body's size too.
        if (chunks != null
            && FormatNegotiator.isFormatSuspect(response)
            && (response.status != 413 || response.getField("lines").size() > 0)) {
          chunksRejection = response;
          return Optional.empty();
        }
        throw failure;
      }
      if (cancellation.getField("latest_sequence").asLong(-1) != sequence) {
        throw isRefusal || cancellation.toException().isTimelineChanged()
            ? cancellation.toException()
            : failure;
      }
      // Another delivery has registered the batch, so it must be completed, maybe elsewhere.
      failover.recordFailure(failover.selectEndpoint(), failure);
    }
  }

  /** See {@link HeadstartClient#resolveBatch}. The sender must be new. */
  OptionalInt resolveBatch(BatchReference batch, byte[] jsonLines) throws IOException {
    long batchSequence = batch.sequence();
    if (fetchLatestSequence() < Math.max(1, batchSequence - 1)) {
      throw new RequestRejectedException(
          410,
          "the cluster does not know producer "
              + producerId
              + " or has evicted it, so the outcome of sequence "
              + batchSequence
              + " stays unknown");
    }
    sequence = batchSequence;
    batchStartMs = batch.startMs();
    Response cancellation = cancelSequence(createFailover());
    if (cancellation.findAcknowledgement().isPresent()) {
      return OptionalInt.empty();
    }
    if (cancellation.getField("latest_sequence").asLong(-1) != batchSequence) {
      throw cancellation.toException();
    }
    Response response = repeatInEitherFormat(jsonLines);
    return OptionalInt.of(
        response.findAcknowledgement().orElseThrow(response::toException).messageCount());
  }

  /** Returns the producer's latest sequence, or 0. The sender must be new. */
  long fetchLatestSequence() throws IOException {
    // Sequence 0 conflicts with every later one, so its answer tells which the brokers remember.
    Response probe = cancelSequence(createFailover());
    return probe.findAcknowledgement().isPresent()
        ? 0
        : probe.toException().findLatestSequence().orElseThrow(probe::toException);
  }

  /** Returns the cluster's timeline, which all later batches name. */
  String fetchTimelineId() throws IOException {
    Response response = sendRequest(createFailover(), Request.ofGet(Role.PRODUCE, "/v1/timeline"));
    if (!response.isSuccess() || !response.getField("id").isTextual()) {
      throw response.toException();
    }
    timelineId = response.getField("id").asText();
    return timelineId;
  }

  /** From now on, {@code lineSequencer} chooses the sequences and ends the bodies. */
  void setSequencer(LineSequencer lineSequencer) {
    sequencer = lineSequencer;
    outcomeUnknown = false;
  }

  boolean hasSequencer() {
    return sequencer != null;
  }

  /** Completes the producer's latest batch, or returns false if that had another body. */
  boolean repeatBatch(long latestSequence, byte[] jsonLines) throws IOException {
    sequence = latestSequence;
    batchStartMs = System.currentTimeMillis();
    Response response = repeatInEitherFormat(jsonLines);
    outcomeUnknown = false;
    if (response.findAcknowledgement().isPresent()) {
      return true;
    }
    if (response.status == 400
        || response.status == 413
        || response.getField("latest_sequence").asLong(-1) == sequence) {
      return false;
    }
    throw response.toException();
  }

  private Response repeatInEitherFormat(byte[] jsonLines) throws IOException {
    Failover failover = createFailover();
    return transport.formats.sendInEitherFormat(
        createContent(jsonLines, jsonLines.length),
        sequence,
        body -> sendUnrefusedRequest(failover, createRequest(body, 0)));
  }

  BatchReference getNextBatch() {
    return new BatchReference(producerId, sequence + 1, System.currentTimeMillis());
  }

  /** Returns the cluster's time of the first 429 for the latest batch's lines, or 0. */
  long getRefusedMs() {
    return refusedMs;
  }

  Duration getRetryTimeout() {
    return transport.config.retryTimeout();
  }

  Failover createFailover() {
    return new Failover(transport, affinity, getRetryTimeout());
  }

  /** Sends an empty batch. Once it is acknowledged, no other body can use the sequence. */
  private Response cancelSequence(Failover failover) throws IOException {
    HttpEntity body = transport.formats.encodeJson(createContent(new byte[0], 0));
    return sendUnrefusedRequest(failover, createRequest(body, 0));
  }

  private Response sendUnrefusedRequest(Failover failover, Request request) throws IOException {
    while (true) {
      Response response = sendRequest(failover, request);
      if (response.status != 429) {
        return response;
      }
      delayRetry(failover, response);
    }
  }

  private static void delayRetry(Failover failover, Response refusal) throws IOException {
    failover.delayRetry(
        refusal.toException().getRetryAfterMs(),
        String.valueOf(refusal.toException().getMessage()));
  }

  /** After an exception, returns whether any of the failed batch's messages may be saved. */
  public boolean isOutcomeUnknown() {
    return outcomeUnknown;
  }

  private String formatQuery(long linesRefusedMs) {
    StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
    if (timelineId != null) {
      query.add("timeline=" + Request.encodeComponent(timelineId));
    }
    if (linesRefusedMs != 0) {
      query.add("refused_ms=" + linesRefusedMs);
    }
    return query.toString();
  }

  private BatchPayload createContent(byte[] jsonLines, int length) {
    byte[] body = sequencer == null ? jsonLines : sequencer.appendChecksum(jsonLines, length);
    return new BatchPayload.Lines(body, sequencer == null ? length : body.length);
  }

  private Request createRequest(HttpEntity body, long linesRefusedMs) {
    return new Request(
        Role.PRODUCE,
        "PUT",
        targetPrefix + sequence + formatQuery(linesRefusedMs),
        body,
        batchStartMs);
  }

  private Response sendRequest(Failover failover, Request request) throws IOException {
    Response response =
        failover.sendRequest(
            request,
            transport.getBatchTimeout(),
            () -> {
              outcomeUnknown = true;
              hasUnknownAttempt = true;
            });
    if (timelineId == null && response.isSuccess()) {
      timelineId = response.timelineId;
    }
    return response;
  }
}
