package dev.headstart.client;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.UnknownHostException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import org.apache.hc.core5.http.NoHttpResponseException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The retry state of one request: the next broker, its timeout, and the overall deadline. After
 * each round over all brokers it pauses briefly; from the third round on the attempt timeout
 * doubles, so that a slow link still succeeds. For the same reason, only the first round counts the
 * time of an upload that progresses. Not thread-safe.
 */
final class Failover {
  private static final Logger LOG = LoggerFactory.getLogger(Failover.class);
  private static final int MAX_DOUBLING_COUNT = 4;
  private static final long ROUND_DELAY_MS = 25;
  private static final long MAX_SLEEP_MS = 200;

  interface RequestSource {
    Request prepareRequest() throws IOException;
  }

  private final HttpTransport transport;
  private final Affinity affinity;
  private final Duration retryTimeout;
  private final long startNs;
  private int roundCount;
  private int failuresInRound;

  /** What remains of a proxy's {@code Retry-After}. */
  private long rateLimitDelayMs;

  Failover(HttpTransport transport, Affinity affinity, Duration retryTimeout) {
    this.transport = transport;
    this.affinity = affinity;
    this.retryTimeout = retryTimeout;
    startNs = transport.getRunningTimeNs();
  }

  /**
   * Repeats {@code request} until it gets an answer that a retry cannot change, or a broker's 429.
   */
  Response sendRequest(Request request, Duration attemptTimeout, Runnable unknownOutcomeListener)
      throws IOException {
    return sendRequest(() -> request, attemptTimeout, unknownOutcomeListener);
  }

  /** Calls {@code source} before each attempt. Its exception ends the retries. */
  Response sendRequest(
      RequestSource source, Duration attemptTimeout, Runnable unknownOutcomeListener)
      throws IOException {
    while (true) {
      if (sleepIfRateLimited()) {
        continue;
      }
      Request request = source.prepareRequest();
      Endpoint endpoint = selectEndpoint();
      Response response;
      try {
        response =
            transport.sendRequest(
                endpoint,
                request,
                scaleTimeout(attemptTimeout),
                /* excludesUploadTime= */ roundCount > 0);
      } catch (IOException e) {
        if (!(e instanceof ConnectException || e instanceof UnknownHostException)) {
          unknownOutcomeListener.run();
        }
        recordFailure(endpoint, e);
        continue;
      }
      if (response.isFromBroker(request)) {
        transport.hasReachedBroker = true;
        if (!response.isUnavailable() && !response.isRateLimit()) {
          return response;
        }
      } else if (!response.isSuccess() && !isTemporary(response)) {
        return response;
      }
      unknownOutcomeListener.run();
      prepareRetry(endpoint, response);
    }
  }

  /**
   * Makes one attempt to open a streamed response, and returns it, or null after a failure.
   *
   * @param preparer may add headers to the request
   * @throws RequestRejectedException if the broker's answer is final
   */
  @Nullable Attempt tryOpenStream(
      Request request, Duration attemptTimeout, Consumer<Attempt> preparer) throws IOException {
    if (sleepIfRateLimited()) {
      return null;
    }
    Endpoint endpoint = selectEndpoint();
    Attempt attempt = transport.createAttempt(endpoint, request, scaleTimeout(attemptTimeout));
    preparer.accept(attempt);
    Response error;
    try {
      if (transport.startAttempt(attempt) == 200 && attempt.hasStreamResponse()) {
        transport.hasReachedBroker = true;
        attempt.suspendTimeout();
        return attempt;
      }
      error = attempt.readResponse();
    } catch (IOException e) {
      attempt.close();
      recordFailure(endpoint, e);
      return null;
    }
    attempt.close();
    prepareRetry(endpoint, error);
    return null;
  }

  /** Until a broker has answered, another server's 404 or page means a wrong URL. */
  private boolean isTemporary(Response response) {
    return response.isUnavailable()
        || response.status == 429
        || (transport.hasReachedBroker && response.mayBeProxyOutage());
  }

  /** Throws if {@code response} is final, or if the retry timeout has passed. */
  private void prepareRetry(Endpoint endpoint, Response response) throws IOException {
    RequestRejectedException failure = response.toException();
    if (!isTemporary(response)) {
      throw failure;
    } else if (response.status != 429) {
      recordFailure(endpoint, failure);
    } else {
      delayRetry(ROUND_DELAY_MS, endpoint.getUrl() + ": " + failure.getMessage());
      // The limit may end sooner than announced, so the last attempt is at the retry timeout.
      rateLimitDelayMs =
          Math.min(failure.getRetryAfterMs(), retryTimeout.toMillis() - measureElapsedMs());
    }
  }

  /** Sleeps briefly, so that a consumer notices being closed. Returns whether it did. */
  private boolean sleepIfRateLimited() throws IOException {
    if (rateLimitDelayMs <= 0) {
      return false;
    }
    requireOpen();
    long sleepMs = Math.min(rateLimitDelayMs, MAX_SLEEP_MS);
    rateLimitDelayMs -= sleepMs;
    sleepMillis(sleepMs);
    return true;
  }

  Endpoint selectEndpoint() throws IOException {
    requireOpen();
    return transport.endpoints.selectEndpoint(affinity);
  }

  private void requireOpen() throws IOException {
    if (transport.isClosed() || Thread.currentThread().isInterrupted()) {
      throw new InterruptedIOException("the client was closed or its thread was interrupted");
    }
  }

  Duration scaleTimeout(Duration attemptTimeout) {
    return attemptTimeout.multipliedBy(
        1L << Math.min(Math.max(0, roundCount - 1), MAX_DOUBLING_COUNT));
  }

  /** Marks {@code endpoint} as suspected, and throws if the retry timeout has passed. */
  void recordFailure(Endpoint endpoint, IOException failure) throws IOException {
    requireOpen();
    String description = endpoint.getUrl() + ": " + describeFailure(endpoint.getUrl(), failure);
    LOG.debug("An attempt failed at {}", description);
    endpoint.recordFailure(System.nanoTime());
    transport.failedAttemptCount.incrementAndGet();
    long delayMs = 0;
    if (++failuresInRound >= transport.endpoints.listEndpoints().size()) {
      failuresInRound = 0;
      delayMs = ROUND_DELAY_MS << Math.min(roundCount++, MAX_DOUBLING_COUNT);
    }
    delayRetry(delayMs, description);
  }

  static String describeFailure(URI url, IOException failure) {
    if (failure instanceof SSLHandshakeException
        && failure.getCause() instanceof CertificateException) {
      return describeCertificateRejection(url, failure);
    } else if (failure instanceof UnknownHostException) {
      return "the host name does not resolve";
    } else if (failure instanceof NoHttpResponseException && url.getScheme().equals("http")) {
      return "the connection closed without a response; a cluster with credentials needs an https URL";
    } else if (failure instanceof SSLException
        && String.valueOf(failure.getMessage()).contains("unrecognized SSL message")) {
      return failure.getMessage() + "; a cluster without credentials needs an http URL";
    }
    return String.valueOf(failure.getMessage());
  }

  private static String describeCertificateRejection(URI url, IOException failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof CertificateExpiredException
          || cause instanceof CertificateNotYetValidException) {
        return "the broker's certificate is outside its validity period (%s)"
            .formatted(cause.getMessage());
      }
    }
    String reason = String.valueOf(failure.getMessage());
    // The JDK has no exception type for a mismatch of the host.
    return reason.contains("No subject alternative") || reason.contains("No name matching")
        ? "the broker's certificate does not name the host %s; use a host that it names, or add this one to it"
            .formatted(url.getHost())
        : "the broker's certificate is not trusted; use this cluster's credentials (%s)"
            .formatted(reason);
  }

  /**
   * Sleeps for {@code delayMs}, or throws if that would pass the retry timeout. A pause of this
   * process does not count.
   */
  void delayRetry(long delayMs, String lastFailure) throws IOException {
    long elapsedMs = measureElapsedMs();
    if (delayMs >= retryTimeout.toMillis() - elapsedMs) {
      throw new IOException(
          "no broker served the request in " + elapsedMs + " ms; last failure: " + lastFailure);
    }
    sleepMillis(delayMs);
  }

  private long measureElapsedMs() {
    return TimeUnit.NANOSECONDS.toMillis(transport.getRunningTimeNs() - startNs);
  }

  private static void sleepMillis(long delayMs) throws InterruptedIOException {
    try {
      Thread.sleep(delayMs);
    } catch (InterruptedException e) {
      throw restoreInterrupt();
    }
  }

  /** Sets the thread's interrupt flag again and returns the exception to throw. */
  static InterruptedIOException restoreInterrupt() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("the thread was interrupted");
  }
}
