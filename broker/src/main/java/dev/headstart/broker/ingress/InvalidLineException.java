package dev.headstart.broker.ingress;

import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiResponse;
import java.util.List;
import java.util.Map;

/** One invalid line of a JSON body. It has no stack trace. */
final class InvalidLineException extends RuntimeException {
  /** An invalid line costs far more than a valid one, in the parser and in the response. */
  static final int MAX_COUNT = 10_000;

  private static final long serialVersionUID = 1L;

  /** An element of a response's {@code rejected}. */
  record Rejection(int line, String detail) {}

  private final int status;
  private final int lineNumber;

  InvalidLineException(int status, int lineNumber, String problem) {
    super(problem, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    this.status = status;
    this.lineNumber = lineNumber;
  }

  int getLineNumber() {
    return lineNumber;
  }

  Rejection toRejection() {
    return new Rejection(lineNumber, String.valueOf(getMessage()));
  }

  /**
   * Returns the error for a body with {@code errors}, of which there is at least one. Its status is
   * the first line's. {@code lines} has the lines with that status, because clients treat a line
   * above a configurable limit differently from a malformed one.
   */
  static ApiException createBodyError(List<InvalidLineException> errors) {
    InvalidLineException first = errors.get(0);
    String detail = "line " + first.lineNumber + ": " + first.getMessage();
    if (errors.size() > MAX_COUNT) {
      detail += " (more than " + MAX_COUNT + " lines are invalid, which no request may have)";
    } else if (errors.size() > 1) {
      detail += " (the first of " + errors.size() + " invalid lines)";
    }
    List<InvalidLineException> listed = errors.subList(0, Math.min(errors.size(), MAX_COUNT));
    return new ApiException(
        detail,
        ApiResponse.ofProblem(
            first.status,
            detail,
            Map.of(
                "lines",
                listed.stream()
                    .filter(error -> error.status == first.status)
                    .map(InvalidLineException::getLineNumber)
                    .toList(),
                "rejected",
                listed.stream().map(InvalidLineException::toRejection).toList())));
  }
}
