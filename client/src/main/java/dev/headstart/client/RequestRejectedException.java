package dev.headstart.client;

import java.io.IOException;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/** A broker answered with a status that a retry cannot change, such as 400, 401 or 410. */
public final class RequestRejectedException extends IOException {
  private static final long serialVersionUID = 1L;

  private final int status;
  private final String detail;
  private final transient Set<Integer> lineNumbers;
  private final long latestSequence;
  private final long retryAfterMs;
  private final String limit;
  private final String reason;
  boolean mayBeProxyOutage;
  long refusedMs;

  transient Map<Integer, String> detailsByLine = Map.of();

  RequestRejectedException(int status, String detail) {
    this(status, detail, Set.of(), -1, 0, "", "");
  }

  RequestRejectedException(
      int status,
      String detail,
      Set<Integer> lineNumbers,
      long latestSequence,
      long retryAfterMs,
      String limit,
      String reason) {
    super(detail + " (HTTP " + status + ")");
    this.status = status;
    this.detail = detail;
    this.lineNumbers = lineNumbers;
    this.latestSequence = latestSequence;
    this.retryAfterMs = retryAfterMs;
    this.limit = limit;
    this.reason = reason;
  }

  public int getStatus() {
    return status;
  }

  /** Returns whether the token was missing, wrong or of another role. */
  public boolean isUnauthorized() {
    return status == 401 || (status == 403 && lineNumbers.isEmpty());
  }

  /**
   * Returns whether another server answered as a proxy without an upstream does, as with 404. The
   * client retries such an answer once it has reached a broker; before that, its URL may be wrong.
   */
  public boolean mayBeProxyOutage() {
    return mayBeProxyOutage;
  }

  /** Returns whether this is a broker's 413 for {@code limits.max_body_size}. */
  public boolean exceedsBodyLimit() {
    return limit.equals("limits.max_body_size");
  }

  /** Returns whether the cluster was recovered or restored, and may lack acknowledged batches. */
  public boolean isTimelineChanged() {
    return reason.equals("timeline_changed");
  }

  /** Returns an equal exception with the caller's stack trace. */
  RequestRejectedException createCopy() {
    return new RequestRejectedException(
        status, detail, lineNumbers, latestSequence, retryAfterMs, limit, reason);
  }

  /** Returns the rejection of one of {@link #getLineNumbers}, with that line's own explanation. */
  public RequestRejectedException selectLine(int lineNumber) {
    String lineDetail = detailsByLine.get(lineNumber);
    return lineDetail == null
        ? this
        : new RequestRejectedException(
            status,
            "line " + lineNumber + ": " + lineDetail,
            Set.of(lineNumber),
            latestSequence,
            retryAfterMs,
            limit,
            reason);
  }

  /** Returns the broker's explanation. */
  public String getDetail() {
    return detail;
  }

  /** Returns the lines of a batch, from 1, that the broker named as the cause. */
  public Set<Integer> getLineNumbers() {
    return lineNumbers;
  }

  /** Returns the producer's latest sequence, if this is a batch's 409. */
  public OptionalLong findLatestSequence() {
    return latestSequence < 0 ? OptionalLong.empty() : OptionalLong.of(latestSequence);
  }

  /** Returns the time at which the cluster first refused a batch's messages, or 0. */
  public long getRefusedMs() {
    return refusedMs;
  }

  /** Returns the delay that a 429 asks for. */
  public long getRetryAfterMs() {
    return Math.max(1, retryAfterMs);
  }
}
