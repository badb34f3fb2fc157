package dev.headstart.broker.ingress;

import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiRequest;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.http.RouteHandler;
import dev.headstart.core.config.LimitsConfig;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * {@code POST /v1/demand}: shows the detectors a sample of {@code count} messages that wait in a
 * producer's own queue. Nothing is saved.
 */
record DemandRoute(LimitsConfig limits, IngressGate gate) implements RouteHandler {
  private static final long MAX_COUNT = 1_000_000;

  @Override
  public CompletableFuture<ApiResponse> handleRequest(ApiRequest request) {
    long count =
        ApiRequest.parseWholeNumber(
            "count",
            request
                .getQueryParameter("count")
                .orElseThrow(() -> new ApiException(400, "parameter \"count\" is required")));
    if (count > MAX_COUNT) {
      throw new ApiException(400, "count must be at most " + MAX_COUNT + ", found " + count);
    }
    ParsedBatch sample = ParsedBatch.parseBody(request.getBody(), limits, 1);
    request.requireMatches(sample.getMessageCountsByMatch().keySet(), sample::findMatchLines);
    int sampleCount = sample.getMessageCount();
    gate.sampleBatch(sample);
    if (count > sampleCount) {
      sample
          .getMessageCountsByMatch()
          .forEach(
              (match, matchCount) ->
                  gate.sampleCount(
                      match, (double) matchCount * (count - sampleCount) / sampleCount));
    }
    return CompletableFuture.completedFuture(ApiResponse.ofJson(Map.of("sampled", sampleCount)));
  }
}
