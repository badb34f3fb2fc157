package dev.headstart.broker.ingress;

import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiRequest;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.http.RouteHandler;
import dev.headstart.core.codec.ByteSearch;
import dev.headstart.core.config.LimitsConfig;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * {@code POST /v1/demand}: shows the detectors a sample of {@code count} messages that wait in a
 * producer's own queue. The first {@code repeated} lines only tell how {@code count} divides among
 * the matches, because the detectors have seen their texts. Nothing is saved.
 */
record DemandRoute(LimitsConfig limits, BatchSampler sampler) implements RouteHandler {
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
    long repeatedCount =
        ApiRequest.parseWholeNumber("repeated", request.getQueryParameter("repeated").orElse("0"));
    ParsedBatch sample = ParsedBatch.parseBody(request.getBody(), limits, 1);
    request.requireMatches(sample.getMessageCountsByMatch().keySet(), sample::findMatchLines);
    ParsedBatch newSample =
        repeatedCount == 0
            ? sample
            : ParsedBatch.parseBody(skipLines(request.getBody(), repeatedCount), limits, 1);
    int sampledCount = newSample.getMessageCount();
    sampler.sampleBatch(newSample);
    if (count > sampledCount) {
      double weight = (double) (count - sampledCount) / sample.getMessageCount();
      sample
          .getMessageCountsByMatch()
          .forEach((match, matchCount) -> sampler.sampleCount(match, matchCount * weight));
    }
    return CompletableFuture.completedFuture(ApiResponse.ofJson(Map.of("sampled", sampledCount)));
  }

  private static byte[] skipLines(byte[] body, long lineCount) {
    int start = 0;
    for (long index = 0; index < lineCount && start < body.length; index++) {
      start = Math.min(body.length, ByteSearch.findNewline(body, start, body.length) + 1);
    }
    return Arrays.copyOfRange(body, start, body.length);
  }
}
