package dev.headstart.broker.http;

import static dev.headstart.core.Failures.describeFailure;
import static dev.headstart.core.Failures.unwrapFailure;

import dev.headstart.broker.shard.ShardUnavailableException;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.net.RemoteException;
import java.io.IOException;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maps the failure of a {@link RouteHandler} to its problem response. */
public final class FailureResponses {
  private static final Logger LOG = LoggerFactory.getLogger(FailureResponses.class);

  private FailureResponses() {}

  /** The text of an internal failure can name whatever shared a call with this request. */
  static ApiResponse toTenantResponse(Throwable failure) {
    ApiResponse response = toResponse(failure);
    return response.getStatus() == 503 && !(unwrapFailure(failure) instanceof ApiException)
        ? ApiResponse.ofUnavailable("the outcome is unknown; retry")
        : response;
  }

  static ApiResponse toResponse(Throwable failure) {
    Throwable cause = unwrapFailure(failure);
    if (cause instanceof ApiException exception) {
      return exception.getResponse();
    }
    if (cause instanceof InvalidInputException) {
      return ApiResponse.ofProblem(400, describeFailure(cause));
    }
    if (cause instanceof ShardUnavailableException
        || cause instanceof RemoteException
        || cause instanceof TimeoutException
        || cause instanceof IOException) {
      return ApiResponse.ofUnavailable("the outcome is unknown; retry: " + describeFailure(cause));
    }
    LOG.error("An HTTP route handler failed", cause);
    return ApiResponse.ofProblem(500, "internal error; see the broker's log");
  }
}
