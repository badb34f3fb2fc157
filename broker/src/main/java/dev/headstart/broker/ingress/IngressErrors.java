package dev.headstart.broker.ingress;

import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.Registration;
import dev.headstart.broker.shard.RequestIds;
import dev.headstart.broker.shard.StateLimit;
import dev.headstart.broker.shard.StateUsage;
import java.util.List;
import java.util.Map;

/** The HTTP errors for invalid batches, and for those that a shard rejects. */
final class IngressErrors {
  /** A shard has no room for a new idempotency key. {@link BatchRefuser} turns it into a 429. */
  static final class KeyTableFullException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    KeyTableFullException() {
      super(StateUsage.IDEMPOTENCY_LIMIT + " is reached", null, false, false);
    }
  }

  private IngressErrors() {}

  static void requireAccepted(BatchId id, Registration registration) {
    if (!registration.isAccepted() && RequestIds.isKey(id.producer())) {
      throw switch (registration.outcome()) {
        case PRODUCER_LIMIT -> new KeyTableFullException();
        case EVICTED -> createUnknownOutcomeError("age_ms exceeds storage.idempotency_window");
        default ->
            new ApiException(
                409,
                "this Idempotency-Key was used with another body; a new request needs a new key");
      };
    }
    if (registration.outcome() == Registration.Outcome.PRODUCER_LIMIT) {
      throw createLimitError(StateUsage.PRODUCER_LIMIT, "; reuse a producer id", List.of());
    }
    if (registration.outcome() == Registration.Outcome.EVICTED) {
      throw createUnknownOutcomeError(
          "the cluster has no record of its producer, and has evicted producers that were active within age_ms");
    }
    if (!registration.isAccepted()) {
      long latest = registration.latestSequence();
      String detail =
          "sequence "
              + id.sequence()
              + (id.sequence() < latest
                  ? " is below the producer's latest"
                  : " was used with another body")
              + "; a new batch needs a sequence above "
              + latest;
      throw new ApiException(
          detail, ApiResponse.ofProblem(409, detail, Map.of("latest_sequence", latest)));
    }
  }

  /** {@code lineNumber} counts lines of JSON, or messages of a binary body, from 1. */
  static ApiException createMessageError(int status, int lineNumber, String detail) {
    return new ApiException(
        detail, ApiResponse.ofProblem(status, detail, Map.of("lines", List.of(lineNumber))));
  }

  static ApiException createUnknownOutcomeError(String cause) {
    return new ApiException(410, "the outcome of this batch is unknown: " + cause);
  }

  static ApiException createKeyLimitError(StateLimit limit, ParsedBatch batch) {
    return createLimitError(
        limit.setting(),
        " of "
            + limit.value()
            + ", whose last fifth is kept for matches with few players and producers with few matches",
        batch.findLineNumbers(limit.excessKeys()));
  }

  private static ApiException createLimitError(
      String setting, String explanation, List<Integer> lineNumbers) {
    String detail =
        "the batch would exceed "
            + setting
            + explanation
            + " (with tenants, each has a share of it)";
    return new ApiException(
        detail, ApiResponse.ofProblem(413, detail, Map.of("limit", setting, "lines", lineNumbers)));
  }
}
