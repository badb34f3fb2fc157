package dev.headstart.broker.http;

import java.util.concurrent.CompletableFuture;

/**
 * Handles the requests of one route. It is called on a Netty event loop and must not block; the
 * future may complete on any thread.
 *
 * <p>An {@link ApiException}, thrown or as the future's failure, becomes its problem response, an
 * {@code InvalidInputException} becomes 400, a timeout, I/O, remote or shard failure becomes 503,
 * and anything else is logged and becomes 500.
 */
@FunctionalInterface
public interface RouteHandler {
  CompletableFuture<ApiResponse> handleRequest(ApiRequest request);

  /** Called instead, with an empty body, if the body exceeds {@code limits.max_in_flight_size}. */
  default CompletableFuture<ApiResponse> refuseBody(ApiRequest request, ApiResponse refusal) {
    return CompletableFuture.completedFuture(refusal);
  }
}
