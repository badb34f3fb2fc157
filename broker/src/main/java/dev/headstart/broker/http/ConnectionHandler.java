package dev.headstart.broker.http;

import static java.util.Objects.requireNonNull;

import dev.headstart.core.Failures;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the requests of one HTTP/1.1 connection, one at a time. Confined to its event loop.
 *
 * <p>A request that is refused early is answered at once, and the rest of its body is read and
 * discarded: closing instead would reset the connection before a client that is still writing reads
 * the answer. Pipelined requests wait in a queue that holds at most one socket read.
 */
final class ConnectionHandler extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionHandler.class);

  /** Responses up to this size bypass the budget, so it refuses no acknowledgement or status. */
  private static final int UNMETERED_RESPONSE_BYTES = 64 << 10;

  /** A connection beyond its tenant's share holds a permit while the refused body arrives. */
  private static final Duration REFUSED_CONNECTION_TIMEOUT = Duration.ofMillis(500);

  /**
   * What is common to connections.
   *
   * @param responseBudget bounds the complete responses that clients have not yet read
   * @param streamBudget bounds the chunks of streams that clients have not yet read
   * @param streamPermits bounds the open streams of all routes together
   * @param connectionPermits has a permit for each connection, which counts for the tenant that has
   *     used it last
   * @param keepAlive whether the connection may stay open after the response to a request
   * @param statusListener receives the status of each response
   */
  record Settings(
      BiFunction<HttpRequest, Runnable, Exchange> exchangeFactory,
      InFlightBudget responseBudget,
      InFlightBudget streamBudget,
      SharedLimit streamPermits,
      SharedLimit connectionPermits,
      Duration requestTimeout,
      Duration idleTimeout,
      Predicate<HttpRequest> keepAlive,
      IntConsumer statusListener) {}

  private final Channel channel;
  private final Settings settings;
  private final Runnable authorizationListener;
  private final Queue<HttpObject> pipelined = new ArrayDeque<>();
  private final ConnectionTimer timer;

  // The request being served; null between requests.
  private @Nullable HttpRequest request;
  // Non-null while the body is being collected.
  private @Nullable Exchange exchange;
  // Non-null once the response has begun.
  private @Nullable ResponseWriter writer;
  private boolean requestReceived;
  private boolean responseWritten;
  private boolean keepAlive;
  private boolean holdsStreamPermit;
  private volatile boolean isAnswering;

  // The tenant of the request being served, and the one for which this connection counts.
  private @Nullable String requestTenant;
  private @Nullable String connectionTenant;
  private boolean holdsConnectionPermit;
  private boolean isAuthorized;

  /** {@code authorizationListener} runs once, at the first request that is not anonymous. */
  ConnectionHandler(Channel channel, Settings settings, Runnable authorizationListener) {
    this.authorizationListener = authorizationListener;
    this.channel = channel;
    this.settings = settings;
    timer = new ConnectionTimer(channel.eventLoop());
  }

  boolean isIdle() {
    return request == null && pipelined.isEmpty();
  }

  /**
   * True from a request's head until its response is written, or its stream begins. Thread-safe.
   */
  boolean isAnswering() {
    return isAnswering;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    holdsConnectionPermit = settings.connectionPermits().tryAcquire(null);
    scheduleTimeout(settings.idleTimeout());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (requestReceived || !pipelined.isEmpty()) {
      pipelined.add((HttpObject) message);
      channel.config().setAutoRead(false);
    } else {
      processMessage((HttpObject) message);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (writer != null && channel.isWritable()) {
      writer.onWritable();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    timer.close();
    discardExchange();
    releaseStreamPermit();
    if (holdsConnectionPermit) {
      holdsConnectionPermit = false;
      settings.connectionPermits().release(connectionTenant);
    }
    if (writer != null) {
      writer.onConnectionClosed();
    }
    pipelined.forEach(ReferenceCountUtil::release);
    pipelined.clear();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("Closing the HTTP connection from {}", channel.remoteAddress(), cause);
    closeChannel();
  }

  private void processMessage(HttpObject message) {
    try {
      if (message instanceof HttpRequest head) {
        request = head;
        isAnswering = true;
        keepAlive = settings.keepAlive().test(head) && HttpUtil.isKeepAlive(head);
        scheduleTimeout(settings.requestTimeout());
      }
      if (message.decoderResult().isFailure()) {
        abortRequest(
            400,
            "malformed HTTP request: " + Failures.describeFailure(message.decoderResult().cause()));
      } else if (message instanceof HttpRequest head) {
        beginRequest(head);
      } else {
        receiveContent((HttpContent) message);
      }
    } catch (BodyRefusedException e) {
      discardExchange();
      sendRefusal(e.getResponse());
    } catch (RuntimeException e) {
      discardExchange();
      sendResponse(FailureResponses.toResponse(e));
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  private void beginRequest(HttpRequest head) {
    boolean continueExpected = HttpUtil.is100ContinueExpected(head);
    try {
      exchange =
          settings
              .exchangeFactory()
              .apply(head, () -> channel.eventLoop().execute(() -> abortUpload(head)));
    } catch (ApiException | BodyRefusedException e) {
      // After a refusal such a client may or may not send the body, so framing is ambiguous.
      keepAlive &= !continueExpected;
      throw e;
    }
    assignConnection(exchange.access().getTenantName());
    if (!isAuthorized && !exchange.access().isAnonymous()) {
      isAuthorized = true;
      authorizationListener.run();
    }
    if (continueExpected) {
      channel
          .writeAndFlush(
              new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE))
          .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }
  }

  /** Throws 503, and closes the connection after it, if {@code tenant} has used up its share. */
  private void assignConnection(@Nullable String tenant) {
    requestTenant = tenant;
    // The connection that this one has replaced may have released its permit only now.
    holdsConnectionPermit = holdsConnectionPermit || settings.connectionPermits().tryAcquire(null);
    if (tenant == null || tenant.equals(connectionTenant)) {
      return;
    }
    if (!holdsConnectionPermit
        || !settings.connectionPermits().tryTransfer(connectionTenant, tenant)) {
      keepAlive = false;
      scheduleTimeout(REFUSED_CONNECTION_TIMEOUT);
      throw ApiException.ofUnavailable(
          SharedLimit.describeExhaustion(tenant, "limits.max_connections"));
    }
    connectionTenant = tenant;
  }

  private void receiveContent(HttpContent content) {
    requestReceived = content instanceof LastHttpContent;
    Exchange current = exchange;
    if (current == null) {
      finishRequestIfDone();
      return;
    }
    current.body().appendContent(content.content());
    if (requestReceived) {
      timer.clearTimeout();
      var unused =
          current
              .callHandler(channel.remoteAddress())
              .exceptionally(FailureResponses::toResponse)
              .thenAcceptAsync(
                  response -> {
                    current.body().releaseBudget();
                    if (response.getStream() != null && channel.isActive()) {
                      closeOnRevocation(current.access().isPermitted());
                    }
                    sendResponse(response);
                  },
                  channel.eventLoop());
      exchange = null;
    }
  }

  /** The request may time out, and get its 408, before {@code response} completes. */
  private void sendRefusal(CompletableFuture<ApiResponse> response) {
    var unused =
        response
            .exceptionally(FailureResponses::toResponse)
            .thenAcceptAsync(
                refusal -> {
                  if (writer == null) {
                    sendResponse(refusal);
                  }
                },
                channel.eventLoop());
  }

  /** Answers a request whose end will never be found, and closes the connection. */
  private void abortRequest(int status, String detail) {
    discardExchange();
    keepAlive = false;
    requestReceived = true;
    if (request != null && writer == null) {
      sendResponse(ApiResponse.ofProblem(status, detail));
    } else {
      closeChannel();
    }
  }

  /** Does nothing if the body of {@code evicted} has meanwhile arrived or been refused. */
  @SuppressWarnings("ReferenceEquality") // Successive requests can be equal.
  private void abortUpload(HttpRequest evicted) {
    if (request == evicted && exchange != null) {
      abortRequest(408, "the body stalled while this broker had reached limits.max_in_flight_size");
    }
  }

  private void sendStream(ApiResponse response, BodyStream stream) {
    if (!settings.streamPermits().tryAcquire(requestTenant)) {
      stream.onClose();
      sendResponse(
          ApiResponse.ofUnavailable(
              requestTenant == null
                  ? "the streams of this broker have reached three quarters of limits.max_connections"
                  : SharedLimit.describeExhaustion(
                      requestTenant, "the streams in limits.max_connections")));
      return;
    }
    holdsStreamPermit = true;
    isAnswering = false;
    writeResponse(response, () -> {}, this::releaseStreamPermit);
    if (!channel.isActive()) {
      releaseStreamPermit();
    }
  }

  private void releaseStreamPermit() {
    if (holdsStreamPermit) {
      holdsStreamPermit = false;
      settings.streamPermits().release(requestTenant);
    }
  }

  private void sendResponse(ApiResponse response) {
    BodyStream stream = response.getStream();
    if (stream != null) {
      sendStream(response, stream);
      return;
    }
    if (response.getBody().length <= UNMETERED_RESPONSE_BYTES) {
      writeResponse(response, () -> {}, () -> {});
      if (requestReceived && !responseWritten) {
        // A client that pipelines requests and never reads can block even a small response.
        scheduleTimeout(settings.idleTimeout());
      }
      return;
    }
    InFlightBudget budget = settings.responseBudget();
    InFlightBudget.Lease lease =
        budget.createLease(requestTenant, () -> ResponseWriter.dropConnection(channel));
    // A response above the limit takes the whole budget, or it could never be sent.
    if (lease.tryReserveBytes(Math.min(response.getBody().length, budget.getLimitBytes()), 0)) {
      lease.startWaiting();
      scheduleTimeout(settings.idleTimeout());
      writeResponse(
          response,
          () -> {
            lease.restartWaiting();
            scheduleTimeout(settings.idleTimeout());
          },
          lease::releaseAllBytes);
    } else {
      sendResponse(
          ApiResponse.ofUnavailable(
              "the unread responses of this broker reach limits.max_in_flight_size"));
    }
  }

  /** {@code writeListener} runs when the write has succeeded or failed. */
  private void writeResponse(
      ApiResponse response, Runnable progressListener, Runnable writeListener) {
    settings.statusListener().accept(response.getStatus());
    // The broker may have begun to stop since the request arrived.
    keepAlive &= settings.keepAlive().test(requireNonNull(request));
    writer =
        new ResponseWriter(
            channel,
            requireNonNull(request),
            keepAlive,
            settings.streamBudget(),
            progressListener,
            () -> {
              writeListener.run();
              responseWritten = true;
              finishRequestIfDone();
            });
    writer.writeResponse(response);
  }

  private void finishRequestIfDone() {
    if (!requestReceived || !responseWritten) {
      return;
    }
    if (!keepAlive || !channel.isActive()) {
      closeChannel();
      return;
    }
    isAnswering = false;
    request = null;
    writer = null;
    requestReceived = false;
    responseWritten = false;
    scheduleTimeout(settings.idleTimeout());
    if (!pipelined.isEmpty()) {
      channel.eventLoop().execute(this::processPipelinedMessages);
    }
  }

  private void processPipelinedMessages() {
    while (!requestReceived && !pipelined.isEmpty()) {
      processMessage(pipelined.remove());
    }
    channel.config().setAutoRead(pipelined.isEmpty());
  }

  private void discardExchange() {
    if (exchange != null) {
      exchange.body().releaseBudget();
      exchange = null;
    }
  }

  private void scheduleTimeout(Duration delay) {
    timer.setTimeout(
        delay, () -> abortRequest(408, "the body did not arrive within limits.request_timeout"));
  }

  /** Checks the token of a streamed response every second, until the next timeout replaces this. */
  private void closeOnRevocation(BooleanSupplier isPermitted) {
    timer.setTimeout(
        Duration.ofSeconds(1),
        () -> {
          if (isPermitted.getAsBoolean()) {
            closeOnRevocation(isPermitted);
          } else {
            closeChannel();
          }
        });
  }

  private void closeChannel() {
    channel.close().addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
  }
}
