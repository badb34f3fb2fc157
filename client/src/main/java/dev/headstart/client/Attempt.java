package dev.headstart.client;

import static java.util.Objects.requireNonNull;

import com.github.luben.zstd.ZstdInputStream;
import dev.headstart.core.message.ZstdBlocks;
import dev.headstart.core.record.BlockFrameEncoder;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.apache.hc.client5.http.classic.HttpClient;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.jspecify.annotations.Nullable;

/**
 * One request to one broker. One thread uses it; any thread may call {@link #checkTimeout} and
 * {@link #close}, which unblock that thread by closing the socket. A socket timeout would not do:
 * it does not cover a write to a frozen broker.
 *
 * <p>The timeout adapts to what the client's other requests observe. It is halved if other brokers
 * acknowledge writes while this one does not, because then the fault is this broker's. For a
 * stream, polls of the end offsets count too. For a write it is tripled while this broker
 * acknowledges other writes, because resending to a cluster that is merely busy adds to its load.
 */
final class Attempt implements Closeable {
  private static final int MAX_RESPONSE_BYTES = 64 << 20;
  private static final Pattern SMALL_LENGTH = Pattern.compile("[0-9]{1,7}");

  private final Endpoint endpoint;
  private final HttpUriRequestBase httpRequest;
  private final boolean write;
  private final Consumer<Attempt> closeListener;
  private final AtomicLong waitStartNs = new AtomicLong(System.nanoTime());
  private volatile long timeoutNs;
  private volatile boolean waiting = true;
  private volatile boolean streaming;
  private volatile boolean timedOut;
  private @Nullable ClassicHttpResponse response;
  private Response.Origin origin = Response.Origin.UNKNOWN;
  private InputStream body = InputStream.nullInputStream();

  Attempt(
      Endpoint endpoint,
      Request request,
      ClientConfig config,
      Duration timeout,
      Consumer<Attempt> closeListener) {
    this.endpoint = endpoint;
    this.closeListener = closeListener;
    write = request.isWrite();
    timeoutNs = timeout.toNanos();
    httpRequest =
        new HttpUriRequestBase(
            request.method(), URI.create(endpoint.getUrl() + request.formatTarget()));
    httpRequest.setEntity(request.body());
    if (request.idempotencyKey() != null) {
      httpRequest.setHeader("Idempotency-Key", request.idempotencyKey());
    }
    String token = config.findToken(request.role());
    if (token != null) {
      httpRequest.setHeader("Authorization", "Bearer " + token);
    }
    if (config.compression()) {
      requestCompression();
    }
  }

  /** Asks for a Zstandard response. Must precede {@link #sendRequest}. */
  void requestCompression() {
    ZstdBlocks.loadLibrary();
    httpRequest.setHeader("Accept-Encoding", "zstd");
  }

  /** Prefers stored blocks to JSON Lines. Must precede {@link #sendRequest}. */
  void requestBlocks() {
    ZstdBlocks.loadLibrary();
    httpRequest.setHeader("Accept", BlockFrameEncoder.MEDIA_TYPE + ", application/x-ndjson;q=0.5");
  }

  /** Restarts the timeout while the upload progresses. Must precede {@link #sendRequest}. */
  void excludeUploadTime() {
    if (httpRequest.getEntity() != null) {
      httpRequest.setEntity(
          new ProgressEntity(httpRequest.getEntity(), () -> waitStartNs.set(System.nanoTime())));
    }
  }

  /** Returns false for a page or document that a proxy sent in place of a stream. */
  boolean hasStreamResponse() {
    String type = findHeader("Content-Type");
    return type == null || type.startsWith("application/x-ndjson") || hasBlockResponse();
  }

  void setOrigin(Response.Origin newOrigin) {
    origin = newOrigin;
  }

  boolean hasBlockResponse() {
    return String.valueOf(findHeader("Content-Type")).startsWith(BlockFrameEncoder.MEDIA_TYPE);
  }

  /** Sends the request and returns the response's status. */
  int sendRequest(HttpClient http) throws IOException {
    try {
      response = http.executeOpen(null, httpRequest, null);
      if (response.getEntity() != null) {
        InputStream content = response.getEntity().getContent();
        body =
            "zstd".equals(findHeader("Content-Encoding")) ? new ZstdInputStream(content) : content;
      }
      return response.getCode();
    } catch (IOException | IllegalStateException e) {
      throw translateFailure(e);
    } catch (RuntimeException e) {
      // A cancellation that races with connecting can appear as a NullPointerException.
      if (httpRequest.isCancelled()) {
        throw translateFailure(e);
      }
      throw e;
    }
  }

  Endpoint getEndpoint() {
    return endpoint;
  }

  @Nullable String findHeader(String name) {
    Header header = requireNonNull(response).getFirstHeader(name);
    return header == null ? null : header.getValue();
  }

  /** Parses a response header such as {@code 0:18,1:43}. */
  ScorePosition parsePosition(String header) throws IOException {
    String text = findHeader(header);
    if (text == null) {
      throw new IOException("the response has no " + header + " header");
    }
    return ScorePosition.parse(text);
  }

  /** One array of the declared length lets the socket fill it directly, in large reads. */
  private byte[] readBody() throws IOException {
    String declared = findHeader("Content-Length");
    if (declared == null
        || !SMALL_LENGTH.matcher(declared).matches()
        || findHeader("Content-Encoding") != null) {
      return body.readNBytes(MAX_RESPONSE_BYTES);
    }
    byte[] bytes = new byte[Math.min(MAX_RESPONSE_BYTES, Integer.parseInt(declared))];
    int lengthBytes = body.readNBytes(bytes, 0, bytes.length);
    // Reading the end returns the connection to the pool.
    return body.read() < 0 && lengthBytes == bytes.length
        ? bytes
        : Arrays.copyOf(bytes, lengthBytes);
  }

  /** Reads the whole body, which returns the connection to the pool. */
  Response readResponse() throws IOException {
    try {
      Response answer =
          new Response(
              requireNonNull(response).getCode(),
              readBody(),
              findHeader("Retry-After"),
              findHeader("Location"),
              findHeader("Headstart-Timeline"),
              origin);
      if (answer.isRateLimit()) {
        endpoint.recordRateLimit(System.nanoTime(), answer.getRetryAfterMs());
      }
      return answer;
    } catch (IOException | IllegalStateException e) {
      throw translateFailure(e);
    }
  }

  /** Reads part of a streamed body. The time between two calls does not count as silence. */
  int readBytes(byte[] buffer, int offset, int length, Duration timeout) throws IOException {
    waitStartNs.set(System.nanoTime());
    timeoutNs = timeout.toNanos();
    streaming = true;
    waiting = true;
    try {
      return body.read(buffer, offset, length);
    } catch (IOException | IllegalStateException e) {
      throw translateFailure(e);
    } finally {
      suspendTimeout();
    }
  }

  void suspendTimeout() {
    waiting = false;
  }

  /** Discounts a pause of this process, during which the response may have arrived unread. */
  void discountPause(long pauseNs, long nowNs) {
    waitStartNs.updateAndGet(startNs -> startNs + Math.max(0, Math.min(pauseNs, nowNs - startNs)));
  }

  void checkTimeout(long nowNs, EndpointSet endpoints) {
    if (!waiting || nowNs - waitStartNs.get() < timeoutNs / 2) {
      return;
    }
    long limitNs = timeoutNs;
    if (endpoint.hasWriteSince(nowNs - limitNs / 2)) {
      limitNs *= write ? 3 : 1;
    } else if (endpoints.hasWritesThroughout(nowNs - limitNs / 6, nowNs - limitNs / 4)
        || (streaming
            && !endpoint.hasPollSince(nowNs - limitNs / 2)
            && endpoints.hasOtherPollSince(endpoint, nowNs - limitNs / 4))) {
      limitNs /= 2;
    }
    if (nowNs - waitStartNs.get() >= limitNs) {
      timedOut = true;
      httpRequest.cancel();
    }
  }

  /** The HTTP library reports some cancellations as {@link IllegalStateException}. */
  private IOException translateFailure(Exception failure) {
    if (timedOut) {
      return new SocketTimeoutException(
          "no response for "
              + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - waitStartNs.get())
              + " ms");
    }
    return failure instanceof IOException ioFailure ? ioFailure : new IOException(failure);
  }

  /** Closes the connection, unless the body was read to its end. */
  @Override
  public void close() {
    httpRequest.cancel();
    closeListener.accept(this);
  }
}
