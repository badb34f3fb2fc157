package dev.headstart.broker.http;

import java.util.concurrent.CompletableFuture;

/** Stops the collection of a body, while {@link RouteHandler#refuseBody} decides the response. */
final class BodyRefusedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final transient CompletableFuture<ApiResponse> response;

  BodyRefusedException(CompletableFuture<ApiResponse> response) {
    super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    this.response = response;
  }

  CompletableFuture<ApiResponse> getResponse() {
    return response;
  }
}
