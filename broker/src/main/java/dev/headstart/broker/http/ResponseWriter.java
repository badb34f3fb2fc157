package dev.headstart.broker.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Writes one response, complete or streamed. Confined to the connection's event loop. */
final class ResponseWriter {
  /** A complete response is written in slices of this size, to observe the client's progress. */
  private static final int SLICE_BYTES = 64 << 10;

  private static final long WRITE_RETRY_INTERVAL_MS = 200;

  /** The routes that an EventSource can read. A 503 can precede the routing of a request. */
  private static final Pattern EVENT_STREAM_TARGET =
      Pattern.compile("/v1/(scores|corrections|matches/[^/?]+/series)");

  private final Channel channel;
  private final HttpRequest request;
  private final boolean keepAlive;
  private final InFlightBudget streamBudget;
  private final Runnable progressListener;
  private final Runnable onWritten;
  private @Nullable StreamedBody streamedBody;
  private boolean isWritten;

  /**
   * {@code onWritten} runs when the last byte of the response has been handed to the socket, and
   * {@code progressListener} whenever the socket has taken a further slice of a complete response.
   */
  ResponseWriter(
      Channel channel,
      HttpRequest request,
      boolean keepAlive,
      InFlightBudget streamBudget,
      Runnable progressListener,
      Runnable onWritten) {
    this.progressListener = progressListener;
    this.streamBudget = streamBudget;
    this.channel = channel;
    this.request = request;
    this.keepAlive = keepAlive;
    this.onWritten = onWritten;
  }

  /** Closes the socket below TLS, which would first wait for the client to read. Thread-safe. */
  static void dropConnection(Channel channel) {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (first != null) {
      first.close().addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
    }
  }

  void writeResponse(ApiResponse response) {
    if (response.getStatus() == 503
        && request.method().equals(HttpMethod.GET)
        && EVENT_STREAM_TARGET.matcher(request.uri()).lookingAt()
        && ApiRequest.isAccepted(request.headers(), "Accept", ApiResponse.EVENT_STREAM)) {
      writeResponse(response.toEndedEventStream());
      return;
    }
    HttpResponseStatus status = HttpResponseStatus.valueOf(response.getStatus());
    BodyStream stream = response.getStream();
    if (stream == null && response.getBody().length > SLICE_BYTES) {
      HttpResponse message = new DefaultHttpResponse(HttpVersion.HTTP_1_1, status);
      HttpUtil.setContentLength(message, response.getBody().length);
      writeMessage(addHeaders(message, response));
      writeSlices(response.getBody());
    } else if (stream == null) {
      HttpResponse message =
          new DefaultFullHttpResponse(
              HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(response.getBody()));
      // The length of a 304 would be that of the body that it stands for.
      if (!status.equals(HttpResponseStatus.NOT_MODIFIED)) {
        HttpUtil.setContentLength(message, response.getBody().length);
      }
      writeLastMessage(addHeaders(message, response));
    } else if (!channel.isActive()) {
      stream.onClose();
    } else if (request.protocolVersion().equals(HttpVersion.HTTP_1_0)) {
      stream.onClose();
      writeResponse(
          ApiResponse.ofProblem(
              505, "this route requires HTTP/1.1: HTTP/1.0 cannot signal a truncated stream"));
    } else {
      HttpResponse message = new DefaultHttpResponse(HttpVersion.HTTP_1_1, status);
      HttpUtil.setTransferEncodingChunked(message, true);

      writeMessage(addHeaders(message, response));
      if (request.method().equals(HttpMethod.HEAD)) {
        stream.onClose();
        writeLastMessage(LastHttpContent.EMPTY_LAST_CONTENT);
      } else {
        streamedBody =
            new StreamedBody(
                channel,
                stream,
                streamBudget,
                () -> writeLastMessage(LastHttpContent.EMPTY_LAST_CONTENT));
        streamedBody.openStream();
      }
    }
  }

  void onWritable() {
    if (streamedBody != null) {
      streamedBody.onWritable();
    }
  }

  void onConnectionClosed() {
    if (streamedBody != null) {
      streamedBody.onConnectionClosed();
    }
  }

  private HttpResponse addHeaders(HttpResponse message, ApiResponse response) {
    message
        .headers()
        .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
        .set("X-Content-Type-Options", "nosniff")
        .set("Headstart-Broker", "true"); // Tells this response from one of a proxy's own.
    response.getHeaders().forEach(message.headers()::set);
    if (!keepAlive) {
      message.headers().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    } else if (!request.protocolVersion().isKeepAliveDefault()) {
      message.headers().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.KEEP_ALIVE);
    }
    return message;
  }

  private void writeSlices(byte[] body) {
    int offset = 0;
    for (; body.length - offset > SLICE_BYTES; offset += SLICE_BYTES) {
      channel
          .write(new DefaultHttpContent(Unpooled.wrappedBuffer(body, offset, SLICE_BYTES)))
          .addListener(ChannelFutureListener.CLOSE_ON_FAILURE)
          .addListener(
              written -> {
                if (written.isSuccess() && !isWritten) {
                  progressListener.run();
                }
              });
    }
    writeLastMessage(
        new DefaultLastHttpContent(Unpooled.wrappedBuffer(body, offset, body.length - offset)));
    retryWriteUntilDone(Long.MAX_VALUE);
  }

  /**
   * Linux signals a socket as writable only when a third of its buffer, over a megabyte, is free. A
   * slow client would seem stalled until then, although the socket already accepts more.
   *
   * <p>Progress is also measured here, below TLS, whose handler completes the slices' futures only
   * at the end.
   */
  private void retryWriteUntilDone(long reportedPendingBytes) {
    if (!isWritten && channel.unsafe() instanceof AbstractNioChannel.NioUnsafe socket) {
      socket.forceFlush();
      ChannelOutboundBuffer buffer = socket.outboundBuffer();
      if (isWritten || buffer == null) {
        return;
      }
      long pendingBytes = buffer.totalPendingWriteBytes();
      boolean hasProgress = reportedPendingBytes - pendingBytes >= SLICE_BYTES;
      if (hasProgress) {
        progressListener.run();
      }
      var unused =
          channel
              .eventLoop()
              .schedule(
                  () -> retryWriteUntilDone(hasProgress ? pendingBytes : reportedPendingBytes),
                  WRITE_RETRY_INTERVAL_MS,
                  TimeUnit.MILLISECONDS);
    }
  }

  private void writeMessage(Object message) {
    channel.writeAndFlush(message).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
  }

  private void writeLastMessage(Object message) {
    ChannelFuture written = channel.writeAndFlush(message);
    written.addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    written.addListener(
        future -> {
          isWritten = true;
          onWritten.run();
        });
  }
}
