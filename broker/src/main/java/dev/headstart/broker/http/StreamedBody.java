package dev.headstart.broker.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.http.DefaultHttpContent;
import java.io.OutputStream;
import java.util.Optional;
import java.util.concurrent.Executor;

/**
 * Runs one {@link BodyStream}, on a thread of its own if it needs one. Encoding can take most of a
 * core, so on an event loop it would delay that loop's requests, and two streams on one loop would
 * both fall behind (journal/output-encoding.md).
 *
 * <p>{@code limits.max_consumers} bounds the threads. The task queue is bounded because each task
 * answers one of the stream's own reads or writes.
 */
final class StreamedBody implements BodySink {
  /** The other half of the cores is left to writes. */
  private static final TimeSliceScheduler SCHEDULER =
      new TimeSliceScheduler(Math.max(2, Runtime.getRuntime().availableProcessors() / 2));

  /** There can be thousands of streams without a thread, so each may buffer only a little. */
  private static final WriteBufferWaterMark SMALL_WATER_MARK =
      new WriteBufferWaterMark(8 << 10, 16 << 10);

  private final Optional<StreamExecutor> thread;
  private final Executor executor;
  private final Channel channel;
  private final BodyStream stream;
  private final Runnable lastChunkWriter;
  private boolean closed;

  StreamedBody(Channel channel, BodyStream stream, Runnable lastChunkWriter) {
    this.channel = channel;
    this.stream = stream;
    thread = stream.needsThread() ? Optional.of(new StreamExecutor(SCHEDULER)) : Optional.empty();
    executor = thread.isPresent() ? thread.get() : channel.eventLoop();
    channel
        .config()
        .setWriteBufferWaterMark(thread.isPresent() ? HttpServer.WATER_MARK : SMALL_WATER_MARK);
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
  public void awaitTimeSlice(Backlog backlog) {
    thread.orElseThrow().awaitTimeSlice(backlog);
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
          thread.ifPresent(StreamExecutor::renewTimeSlice);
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
      thread.ifPresent(StreamExecutor::shutdown);
      stream.onClose();
    }
  }
}
