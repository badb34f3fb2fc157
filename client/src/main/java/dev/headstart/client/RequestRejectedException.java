package dev.headstart.client;

import java.io.IOException;
import java.util.Set;

/** A broker answered with a status that a retry cannot change, such as 400, 401 or 410. */
public final class RequestRejectedException extends IOException {
  private static final long serialVersionUID = 1L;

  private final int status;
  private final String detail;
  private final transient Set<Integer> lineNumbers;

  RequestRejectedException(int status, String detail) {
    this(status, detail, Set.of());
  }

  RequestRejectedException(int status, String detail, Set<Integer> lineNumbers) {
    super(detail + " (HTTP " + status + ")");
    this.status = status;
    this.detail = detail;
    this.lineNumbers = lineNumbers;
  }

  public int getStatus() {
    return status;
  }

  /** Returns whether the token was missing, wrong or of another role. */
  public boolean isUnauthorized() {
    return status == 401 || status == 403;
  }

  /** Returns the broker's explanation. */
  public String getDetail() {
    return detail;
  }

  /** Returns the lines of a batch, from 1, that the broker named as the cause. */
  public Set<Integer> getLineNumbers() {
    return lineNumbers;
  }
}
