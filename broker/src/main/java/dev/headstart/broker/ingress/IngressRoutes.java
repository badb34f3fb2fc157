package dev.headstart.broker.ingress;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.broker.http.AccessRole;
import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiRequest;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.http.HttpRouter;
import dev.headstart.broker.http.RouteHandler;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.ProducerIds;
import dev.headstart.broker.shard.ShardService;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.LimitsConfig;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.CompletableFuture;

/**
 * Registers the routes for messages, and is {@code PUT
 * /v1/producers/{producer}/batches/{sequence}}.
 */
public final class IngressRoutes implements RouteHandler {
  private final LimitsConfig limits;
  private final int shardCount;
  private final BatchIntake intake;

  private IngressRoutes(LimitsConfig limits, int shardCount, BatchIntake intake) {
    this.limits = limits;
    this.shardCount = shardCount;
    this.intake = intake;
  }

  public static void registerRoutes(
      HttpRouter router,
      HeadstartConfig config,
      ShardService shards,
      IngressGate gate,
      MeterRegistry meters) {
    LimitsConfig limits = config.limits();
    BatchIntake intake = new BatchIntake(config, shards, gate, meters);
    router.addTenantRoute(
        "PUT",
        "/v1/producers/{producer}/batches/{sequence}?reported&age_ms&refused_ms&timeline",
        AccessRole.PRODUCE,
        new TimelineGuard(shards, new IngressRoutes(limits, shards.getShardCount(), intake)));
    router.addTenantRoute(
        "POST",
        "/v1/messages?invalid&age_ms&refused_ms&timeline",
        AccessRole.PRODUCE,
        new TimelineGuard(shards, new PlainRoute(limits, shards, intake, meters)));
    router.addTenantRoute(
        "POST",
        "/v1/demand?count&repeated",
        AccessRole.PRODUCE,
        new DemandRoute(limits, gate.sampler()));
  }

  @Override
  public CompletableFuture<ApiResponse> handleRequest(ApiRequest request) {
    String producer = getProducer(request);
    long sequence = getSequence(request);
    ParsedBatch batch =
        intake
            .parseBinaryBody(request)
            .orElseGet(() -> ParsedBatch.parseBody(request.getBody(), limits, shardCount));
    return intake.acceptBatch(
        request, new BatchId(producer, sequence, batch.getBodyHash()), batch, null);
  }

  @Override
  public CompletableFuture<ApiResponse> refuseBody(ApiRequest request, ApiResponse refusal) {
    return intake.refuseBody(
        request, new BatchId(getProducer(request), getSequence(request), 0), refusal);
  }

  private static long getSequence(ApiRequest request) {
    return ApiRequest.parseWholeNumber("sequence", request.getPathParameter("sequence"));
  }

  private String getProducer(ApiRequest request) {
    String producer = request.getPathParameter("producer");
    // URL decoding replaces invalid UTF-8 with U+FFFD, which would merge distinct producers.
    if (producer.indexOf('\uFFFD') >= 0) {
      throw new ApiException(400, "producer is not valid UTF-8");
    }
    long maxBytes = limits.maxIdentifierSize().bytes();
    if (producer.getBytes(UTF_8).length > maxBytes) {
      throw new ApiException(
          400, "producer exceeds limits.max_identifier_size of " + maxBytes + " bytes");
    }
    return ProducerIds.qualifyId(request.getTenantName(), producer);
  }
}
