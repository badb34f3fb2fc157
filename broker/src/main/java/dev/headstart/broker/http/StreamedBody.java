package dev.headstart.broker.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.http.DefaultHttpContent;
import java.io.OutputStream;
import java.util.Optional;
import java.util.concurrent.Executor;

/** Runs one {@link BodyStream} on its own executor, or else on its connection's event loop. */
final class StreamedBody implements BodySink {
  /** There can be thousands of streams without an executor, so each may buffer only a little. */
  private static final WriteBufferWaterMark SMALL_WATER_MARK =
      new WriteBufferWaterMark(8 << 10, 16 << 10);

  private final Executor executor;
  private final Channel channel;
  private final BodyStream stream;
  private final Runnable lastChunkWriter;
  private boolean closed;

  StreamedBody(Channel channel, BodyStream stream, Runnable lastChunkWriter) {
    this.channel = channel;
    this.stream = stream;
    Optional<Executor> ownExecutor = stream.findExecutor();
    executor = ownExecutor.orElse(channel.eventLoop());
    channel
        .config()
        .setWriteBufferWaterMark(
            ownExecutor.isPresent() ? HttpServer.WATER_MARK : SMALL_WATER_MARK);
    this.lastChunkWriter = lastChunkWriter;
  }

  void openStream() {
    executor.execute(() -> stream.onOpen(this));
  }

  void onWritable() {
    executor.execute(stream::onWritable);
  }

  void onConnectionClosed() {
    executor.execute(this::closeStream);
  }

  @Override
  public Executor getExecutor() {
    return executor;
  }

  @Override
  public boolean isWritable() {
    return channel.isWritable();
  }

  @Override
  public OutputStream getOutputStream() {
    return new OutputStream() {
      @Override
      public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) {
        if (!closed && length > 0) {
          channel
              .writeAndFlush(
                  new DefaultHttpContent(
                      channel.alloc().ioBuffer(length).writeBytes(bytes, offset, length)))
              .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
        }
      }
    };
  }

  @Override
  public void finishBody() {
    closeStream();
    lastChunkWriter.run();
  }

  @Override
  public void abortBody() {
    channel.close().addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
    closeStream();
  }

  private void closeStream() {
    if (!closed) {
      closed = true;
      stream.onClose();
    }
  }
}
