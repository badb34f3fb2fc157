package dev.headstart.core.net;

import dev.headstart.core.io.CorruptDataException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.NotSslRecordException;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Connection} on one Netty channel. A frame is its length (4 bytes), kind (1), message
 * type (2), request id (4) and payload.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in exceptionCaught.
final class ChannelConnection extends SimpleChannelInboundHandler<ByteBuf> implements Connection {
  private static final Logger LOG = LoggerFactory.getLogger(ChannelConnection.class);
  private static final LogThrottle THROTTLE = new LogThrottle();
  static final int MAX_FRAME_BYTES = 64 << 20;
  private static final int MAX_QUEUED_BYTES = 64 << 20;
  static final int HEADER_BYTES = 7;
  static final int MAX_PAYLOAD_BYTES = MAX_FRAME_BYTES - Integer.BYTES - HEADER_BYTES;
  static final byte MESSAGE = 0;
  static final byte REQUEST = 1;
  static final byte RESPONSE = 2;
  static final byte FAILURE = 3;

  private final Channel channel;
  private final MessageHandlers handlers;
  private final PendingRequests requests;
  private final FrameWriter writer;
  private @Nullable Boolean peerIsBroker;

  private ChannelConnection(Channel channel, MessageHandlers handlers) {
    this.channel = channel;
    this.handlers = handlers;
    requests = new PendingRequests(this, channel.eventLoop());
    writer = new FrameWriter(channel);
  }

  static ChannelConnection attach(Channel channel, MessageHandlers handlers) {
    ChannelConnection connection = new ChannelConnection(channel, handlers);
    channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(2 << 20, 8 << 20));
    channel
        .pipeline()
        .addLast(
            new FlushConsolidationHandler(64, true),
            new LengthFieldBasedFrameDecoder(MAX_FRAME_BYTES, 0, Integer.BYTES, 0, Integer.BYTES),
            connection);
    connection.onClose(connection.requests::failRequests);
    return connection;
  }

  @Override
  public void send(MessageType type, byte[] payload) {
    if (!fitsFrame(payload)) {
      throw new IllegalArgumentException(describeOversize(payload));
    }
    writeFrame(MESSAGE, type.code(), 0, payload);
  }

  @Override
  public CompletableFuture<byte[]> request(MessageType type, byte[] payload, Duration timeout) {
    if (!fitsFrame(payload)) {
      return CompletableFuture.failedFuture(new IOException(describeOversize(payload)));
    }
    return requests.sendRequest(type, timeout, id -> writeFrame(REQUEST, type.code(), id, payload));
  }

  @Override
  public boolean isOpen() {
    return channel.isActive();
  }

  @Override
  public boolean isWritable() {
    return channel.isWritable();
  }

  @Override
  public void onClose(Runnable action) {
    channel.closeFuture().addListener(future -> action.run());
  }

  @Override
  public void close() {
    if (channel.isOpen()) {
      channel.close();
    }
  }

  @Override
  public String toString() {
    return String.valueOf(channel.remoteAddress());
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    byte kind = frame.readByte();
    int code = frame.readUnsignedShort();
    int requestId = frame.readInt();
    byte[] payload = ByteBufUtil.getBytes(frame);
    switch (kind) {
      case MESSAGE -> handleMessage(code, payload);
      case REQUEST -> handleRequest(code, requestId, payload);
      case RESPONSE, FAILURE -> requests.completeRequest(requestId, kind == FAILURE, payload);
      default -> throw new CorruptDataException("unknown frame kind " + kind);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    String peerHost = toString().replaceFirst(":\\d+$", "");
    if (!(cause instanceof IOException)
        && THROTTLE.tryAcquire(peerHost + cause.getClass(), System.nanoTime())) {
      LOG.warn("Closing the connection to {}: {}", this, describeFailure(cause));
    }
    close();
  }

  static String describeFailure(Throwable failure) {
    if (failure.getCause() instanceof NotSslRecordException) {
      return "the peer does not use TLS; set its security.credentials_directory";
    } else if (failure instanceof CertificateException) {
      return "the peer's certificate is outside its validity period (" + failure.getMessage() + ")";
    } else if (failure.getCause() instanceof SSLException tlsFailure) {
      // BoringSSL has the trust manager's reason only in the cause. It names alerts in upper case,
      // and a TLS 1.3 client receives the server's alert after its own handshake has ended.
      Throwable origin =
          tlsFailure.getCause() instanceof CertificateException rejection ? rejection : tlsFailure;
      String reason = String.valueOf(origin.getMessage());
      if (origin instanceof CertificateException
          || reason.toLowerCase(Locale.ROOT).contains("certificate")) {
        return "a certificate was rejected; both nodes need unexpired credentials from the same"
            + " authority, and the broker certificate must name the broker's host ("
            + reason
            + ")";
      } else if (tlsFailure instanceof SSLHandshakeException) {
        // A handshake also fails when a slow peer aborts it, which says nothing about credentials.
        return "the TLS handshake did not complete (" + reason + ")";
      }
    }
    return failure.toString();
  }

  /** Closes the connection if the message is not handled, so that its sender sees the loss. */
  private void handleMessage(int code, byte[] payload) {
    dispatchFrame(code, payload)
        .whenComplete(
            (ignored, failure) -> {
              if (failure != null) {
                if (handlers.hasHandler(code)) {
                  LOG.warn(
                      "Message type {} from {} failed; closing the connection",
                      code,
                      this,
                      failure);
                }
                close();
              }
            });
  }

  private void handleRequest(int code, int requestId, byte[] payload) {
    dispatchFrame(code, payload)
        .whenComplete(
            (response, failure) -> {
              if (failure == null && fitsFrame(response)) {
                writeFrame(RESPONSE, code, requestId, response);
              } else {
                Throwable cause =
                    failure != null ? failure : new RemoteException(describeOversize(response));
                writeFrame(FAILURE, code, requestId, RemoteException.encodeFailure(cause));
              }
            });
  }

  private CompletableFuture<byte[]> dispatchFrame(int code, byte[] payload) {
    if (peerIsBroker == null) {
      peerIsBroker = InternalTls.isBrokerPeer(channel);
    }
    return handlers.dispatch(this, peerIsBroker, code, payload);
  }

  /** The receiver of a longer frame would close the connection, and fail every request on it. */
  private static boolean fitsFrame(byte[] payload) {
    return payload.length <= MAX_PAYLOAD_BYTES;
  }

  private static String describeOversize(byte[] payload) {
    return "a payload of " + payload.length + " bytes exceeds the limit of " + MAX_PAYLOAD_BYTES;
  }

  private void writeFrame(byte kind, int code, int requestId, byte[] payload) {
    if (!isOpen()) {
      return;
    }
    if (channel.bytesBeforeWritable() > MAX_QUEUED_BYTES) {
      LOG.debug("Closing the connection to {}: the peer is not reading", this);
      close();
      return;
    }
    writer.writeFrame(kind, code, requestId, payload);
  }
}
