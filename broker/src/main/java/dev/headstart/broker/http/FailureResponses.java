package dev.headstart.broker.http;

import dev.headstart.broker.shard.ShardUnavailableException;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.net.RemoteException;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maps the failure of a {@link RouteHandler} to its problem response. */
public final class FailureResponses {
  private static final Logger LOG = LoggerFactory.getLogger(FailureResponses.class);

  private FailureResponses() {}

  /** Strips the {@link CompletionException} that dependent futures add. */
  public static Throwable unwrapFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof CompletionException && cause != null ? cause : failure;
  }

  public static String describeFailure(Throwable failure) {
    Throwable cause = unwrapFailure(failure);
    return Objects.requireNonNullElse(cause.getMessage(), cause.getClass().getSimpleName());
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
