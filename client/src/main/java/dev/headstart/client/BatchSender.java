package dev.headstart.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.jspecify.annotations.Nullable;

/**
 * One producer id: sends one batch at a time, and resends the same bytes under the same sequence
 * until the outcome is known. Not thread-safe.
 */
public final class BatchSender {
  private static final ContentType JSON_LINES = ContentType.create("application/x-ndjson");
  private static final long DEFAULT_RETRY_AFTER_MS = 1000;

  /** What to do about a 429. */
  public enum RefusalPolicy {
    /** Wait for {@code retry_after_ms} and resend. */
    RETRY,
    /** Give the batch up, unless an earlier attempt may have saved part of it. */
    ABANDON
  }

  /**
   * The known outcome of a batch.
   *
   * @param refusalReason null if the batch is saved; otherwise nothing of it is
   */
  public record Outcome(int acceptedCount, @Nullable String refusalReason) {}

  private final HttpTransport transport;
  private final String targetPrefix;
  private final Affinity affinity;
  private long sequence;
  private boolean outcomeUnknown;

  BatchSender(HttpTransport transport, String producerId, Affinity affinity) {
    this.transport = transport;
    this.affinity = affinity;
    targetPrefix = "/v1/producers/" + Request.encodeComponent(producerId) + "/batches/";
  }

  /**
   * Sends the first {@code length} bytes of {@code jsonLines} as the next batch.
   *
   * @throws RequestRejectedException on a 4xx other than 408 and 429
   * @throws IOException after the retry timeout; see {@link #isOutcomeUnknown}
   */
  public Outcome sendBatch(byte[] jsonLines, int length, RefusalPolicy policy) throws IOException {
    if (outcomeUnknown) {
      throw new IllegalStateException(
          "the outcome of sequence " + sequence + " is unknown; use a new producer id");
    }
    sequence++;
    Request request = createRequest(jsonLines, length);
    Failover failover = new Failover(transport, affinity, transport.config.retryTimeout());
    while (true) {
      Response response = sendRequest(failover, request);
      JsonNode accepted = response.getField("accepted");
      if (response.isSuccess() && accepted.isInt()) {
        outcomeUnknown = false;
        return new Outcome(accepted.intValue(), null);
      }
      if (outcomeUnknown && response.getField("limit").isTextual()) {
        // An empty batch takes the sequence, so that no earlier attempt can still be saved.
        Response fence = sendRequest(failover, createRequest(jsonLines, 0));
        if (fence.status != 409 && fence.status != 429) {
          outcomeUnknown = !fence.isSuccess();
          throw response.toException();
        }
        response = fence;
      } else if (response.status != 429) {
        // An invalid body or line depends on the bytes alone, so no earlier attempt saved anything
        // either.
        RequestRejectedException rejection = response.toException();
        outcomeUnknown &= response.status != 400 && rejection.getLineNumbers().isEmpty();
        throw rejection;
      }
      if (policy == RefusalPolicy.ABANDON && !outcomeUnknown) {
        return new Outcome(0, response.getField("reason").asText("unknown"));
      }
      failover.delayRetry(
          Math.max(1, response.getField("retry_after_ms").asLong(DEFAULT_RETRY_AFTER_MS)),
          String.valueOf(response.toException().getMessage()));
    }
  }

  /** After an exception, returns whether any of the failed batch's messages may be saved. */
  public boolean isOutcomeUnknown() {
    return outcomeUnknown;
  }

  private Request createRequest(byte[] jsonLines, int length) throws IOException {
    return new Request(Role.PRODUCE, "PUT", targetPrefix + sequence, encodeBody(jsonLines, length));
  }

  private Response sendRequest(Failover failover, Request request) throws IOException {
    return failover.sendRequest(request, transport.getBatchTimeout(), () -> outcomeUnknown = true);
  }

  private HttpEntity encodeBody(byte[] jsonLines, int length) throws IOException {
    if (!transport.config.compression()) {
      return new ByteArrayEntity(jsonLines, 0, length, JSON_LINES);
    }
    ByteArrayOutputStream compressed = new ByteArrayOutputStream(length / 2);
    try (OutputStream gzip =
        new GZIPOutputStream(compressed, 1 << 14) {
          {
            def.setLevel(Deflater.BEST_SPEED);
          }
        }) {
      gzip.write(jsonLines, 0, length);
    }
    return new ByteArrayEntity(compressed.toByteArray(), JSON_LINES, "gzip");
  }
}
