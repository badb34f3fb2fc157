package dev.headstart.broker.ingress;

import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiRequest;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.http.RouteHandler;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.RequestIds;
import dev.headstart.broker.shard.ShardService;
import dev.headstart.core.config.LimitsConfig;
import dev.headstart.core.version.VersionedFeature;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;

/** {@code POST /v1/messages}, for senders that cannot number their batches. */
final class PlainRoute implements RouteHandler {
  private static final String KEY_HEADER = "Idempotency-Key";
  private static final int MAX_KEY_BYTES = 1024;

  private final LimitsConfig limits;
  private final ShardService shards;
  private final int shardCount;
  private final BatchIntake intake;
  private final RequestSlots slots;
  private final Counter skippedMessages;

  PlainRoute(LimitsConfig limits, ShardService shards, BatchIntake intake, MeterRegistry meters) {
    skippedMessages = meters.counter("headstart.ingress.skipped.messages");
    this.limits = limits;
    this.shards = shards;
    shardCount = shards.getShardCount();
    this.intake = intake;
    slots = new RequestSlots(shardCount);
  }

  @Override
  public CompletableFuture<ApiResponse> handleRequest(ApiRequest request) {
    Optional<String> keyId = findKeyId(request);
    boolean skipsInvalidLines = skipsInvalidLines(request);
    List<InvalidLineException.Rejection> rejected = new ArrayList<>();
    ParsedBatch batch =
        intake
            .parseBinaryBody(request)
            .orElseGet(() -> parseJsonBody(request, skipsInvalidLines, rejected));
    Function<BatchId, CompletableFuture<ApiResponse>> acceptor =
        id -> intake.acceptBatch(request, id, batch, skipsInvalidLines ? rejected : null);
    CompletableFuture<ApiResponse> response =
        keyId.isPresent()
            ? acceptor.apply(new BatchId(keyId.get(), 0, hashContent(batch, rejected)))
            : callWithSlot(batch.selectShard(), acceptor);
    return rejected.isEmpty()
        ? response
        : response.thenApply(
            answer -> {
              skippedMessages.increment(rejected.size());
              return answer;
            });
  }

  @Override
  public CompletableFuture<ApiResponse> refuseBody(ApiRequest request, ApiResponse refusal) {
    Function<BatchId, CompletableFuture<ApiResponse>> refuser =
        id -> intake.refuseBody(request, id, refusal);
    return findKeyId(request)
        .map(keyId -> refuser.apply(new BatchId(keyId, 0, 0)))
        .orElseGet(() -> callWithSlot(ThreadLocalRandom.current().nextInt(shardCount), refuser));
  }

  private ParsedBatch parseJsonBody(
      ApiRequest request,
      boolean skipsInvalidLines,
      List<InvalidLineException.Rejection> rejected) {
    String mediaType = request.getMediaType();
    byte[] body = request.getBody();
    byte[] lines =
        JsonDocuments.convertToLines(
            body, mediaType.endsWith("ndjson") || mediaType.contains("jsonl"));
    JsonLinesBody source = new JsonLinesBody(lines, limits, skipsInvalidLines);
    ParsedBatch batch = ParsedBatch.parseMessages(source, body, shardCount);
    source.getSkippedLines().forEach(error -> rejected.add(error.toRejection()));
    return batch;
  }

  /**
   * A retry adds the messages that a shard lacks, so it must have the same messages. Brokers with
   * other limits can skip other lines of the same body.
   */
  private static long hashContent(
      ParsedBatch batch, List<InvalidLineException.Rejection> rejected) {
    long hash = batch.getBodyHash();
    for (InvalidLineException.Rejection rejection : rejected) {
      hash = 31 * hash + rejection.line();
    }
    return hash;
  }

  private CompletableFuture<ApiResponse> callWithSlot(
      int homeShard, Function<BatchId, CompletableFuture<ApiResponse>> handler) {
    BatchId id = slots.acquireSlot(homeShard);
    try {
      return handler
          .apply(id)
          .whenComplete((response, failure) -> slots.releaseSlot(homeShard, id));
    } catch (RuntimeException e) {
      slots.releaseSlot(homeShard, id);
      throw e;
    }
  }

  private void requireKeySupport() {
    if (!VersionedFeature.IDEMPOTENCY_KEYS.isActiveIn(shards.getClusterVersion())) {
      throw shards.findTimelineId().isEmpty()
          ? ApiException.ofUnavailable("this broker has not joined a cluster yet")
          : new ApiException(
              501,
              "%s needs cluster version %d; run 'headstart upgrade finalize'"
                  .formatted(KEY_HEADER, VersionedFeature.IDEMPOTENCY_KEYS.getClusterVersion()));
    }
  }

  private static boolean skipsInvalidLines(ApiRequest request) {
    String policy = request.getQueryParameter("invalid").orElse("fail");
    if (!policy.equals("skip") && !policy.equals("fail")) {
      throw new ApiException(400, "invalid must be skip or fail, found \"" + policy + "\"");
    }
    return policy.equals("skip");
  }

  /** The IETF draft puts the key in quotes, and most clients do not. Both mean the same key. */
  private Optional<String> findKeyId(ApiRequest request) {
    List<String> values = request.listHeaderValues(KEY_HEADER);
    if (values.isEmpty()) {
      return Optional.empty();
    } else if (values.size() > 1) {
      throw new ApiException(400, "the header " + KEY_HEADER + " is given more than once");
    }
    requireKeySupport();
    String value = values.get(0);
    boolean isQuoted = value.length() >= 2 && value.startsWith("\"") && value.endsWith("\"");
    String key = isQuoted ? value.substring(1, value.length() - 1) : value;
    if (key.isEmpty() || key.length() > MAX_KEY_BYTES) {
      throw new ApiException(
          400,
          "%s must have 1 to %d bytes, found %d"
              .formatted(KEY_HEADER, MAX_KEY_BYTES, key.length()));
    }
    return Optional.of(RequestIds.formatKeyId(request.getTenantName(), key));
  }
}
