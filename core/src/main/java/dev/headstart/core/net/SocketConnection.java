package dev.headstart.core.net;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;

/**
 * A worker's {@link Connection} to a broker, with the frames of {@link ChannelConnection} on a
 * blocking socket. It receives no requests. A send writes on the caller's thread and would block on
 * a full socket buffer, so the caller must keep its unanswered data to a few kilobytes, as task
 * credits do.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Close callbacks have no result.
final class SocketConnection implements Connection {
  private final Socket tcpSocket;
  private final DataInputStream input;
  private final OutputStream output;
  private final PendingRequests requests;
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

  /** {@code streamSocket} is {@code tcpSocket}, or its TLS layer, whose close could block. */
  SocketConnection(Socket tcpSocket, Socket streamSocket, ScheduledExecutorService timer)
      throws IOException {
    this.tcpSocket = tcpSocket;
    requests = new PendingRequests(this, timer);
    input = new DataInputStream(new BufferedInputStream(streamSocket.getInputStream(), 16 << 10));
    output = streamSocket.getOutputStream();
  }

  /** Handles incoming frames until the connection ends, which it reports by throwing. */
  void readFrames(MessageHandlers handlers, Consumer<Connection> onConnect) throws IOException {
    try {
      onConnect.accept(this);
      while (true) {
        readFrame(handlers);
      }
    } finally {
      close();
      requests.failRequests();
      closed.complete(true);
    }
  }

  @Override
  public void send(MessageType type, byte[] payload) {
    writeFrame(ChannelConnection.MESSAGE, type, 0, payload);
  }

  @Override
  public CompletableFuture<byte[]> request(MessageType type, byte[] payload, Duration timeout) {
    return requests.sendRequest(
        type, timeout, id -> writeFrame(ChannelConnection.REQUEST, type, id, payload));
  }

  @Override
  public boolean isOpen() {
    return !tcpSocket.isClosed();
  }

  @Override
  public boolean isWritable() {
    return isOpen();
  }

  @Override
  public void onClose(Runnable action) {
    closed.thenRun(action);
  }

  @Override
  public void close() {
    closeSocket(tcpSocket);
  }

  @Override
  public String toString() {
    return String.valueOf(tcpSocket.getRemoteSocketAddress());
  }

  static void closeSocket(Socket socket) {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void readFrame(MessageHandlers handlers) throws IOException {
    int length = input.readInt();
    if (length < ChannelConnection.HEADER_BYTES || length > ChannelConnection.MAX_FRAME_BYTES) {
      throw new IOException("invalid frame length " + length);
    }
    byte kind = input.readByte();
    int code = input.readUnsignedShort();
    int requestId = input.readInt();
    byte[] payload = new byte[length - ChannelConnection.HEADER_BYTES];
    input.readFully(payload);
    if (kind == ChannelConnection.MESSAGE) {
      handlers.dispatch(this, /* fromBroker= */ true, code, payload).join();
      return;
    }
    if (kind != ChannelConnection.RESPONSE && kind != ChannelConnection.FAILURE) {
      throw new IOException("unexpected frame kind " + kind);
    }
    requests.completeRequest(requestId, kind == ChannelConnection.FAILURE, payload);
  }

  private synchronized void writeFrame(byte kind, MessageType type, int requestId, byte[] payload) {
    int length = ChannelConnection.HEADER_BYTES + payload.length;
    ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + length);
    frame.putInt(length).put(kind).putShort((short) type.code()).putInt(requestId).put(payload);
    try {
      output.write(frame.array());
    } catch (IOException e) {
      close();
    }
  }
}
