package dev.headstart.broker.http;

/** Ends a request with an {@code application/problem+json} response. It has no stack trace. */
public final class ApiException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final transient ApiResponse response;

  public ApiException(int status, String detail) {
    this(detail, ApiResponse.ofProblem(status, detail));
  }

  /** For a problem response with extension members or headers. */
  public ApiException(String detail, ApiResponse response) {
    super(detail, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    this.response = response;
  }

  public ApiResponse getResponse() {
    return response;
  }
}
