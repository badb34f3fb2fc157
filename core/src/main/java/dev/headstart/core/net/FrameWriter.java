package dev.headstart.core.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Writes the frames of one channel, and never blocks. Thread-safe.
 *
 * <p>Waking the event loop costs more CPU than sending a small frame (journal/thread-handoffs.md),
 * so on an idle connection without TLS the caller writes to the socket itself. Other frames go
 * through Netty, which sends those that arrive together in one system call.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class FrameWriter {
  static final int MAX_DIRECT_BYTES = 64 << 10;
  private static final long MIN_DIRECT_INTERVAL_NS = TimeUnit.MICROSECONDS.toNanos(50);

  private final Channel channel;
  private final @Nullable SocketChannel plainSocket;

  /** The frames that Netty has not finished. The socket is written directly only at zero. */
  private final AtomicInteger queuedFrameCount = new AtomicInteger();

  private final ChannelFutureListener completionListener =
      write -> {
        if (write.isSuccess()) {
          queuedFrameCount.decrementAndGet();
        } else {
          write.channel().close();
        }
      };
  private long directAllowedAtNs = System.nanoTime();

  FrameWriter(Channel channel) {
    this.channel = channel;
    plainSocket =
        channel.pipeline().get(SslHandler.class) == null
                && channel instanceof AbstractNioChannel nioChannel
            ? (SocketChannel) nioChannel.unsafe().ch()
            : null;
  }

  void writeFrame(byte kind, int code, int requestId, byte[] payload) {
    int frameBytes = Integer.BYTES + ChannelConnection.HEADER_BYTES + payload.length;
    boolean mayWriteDirectly = plainSocket != null && frameBytes <= MAX_DIRECT_BYTES;
    ByteBuf frame =
        mayWriteDirectly
            ? Unpooled.wrappedBuffer(new byte[frameBytes]).clear()
            : channel.alloc().ioBuffer(frameBytes);
    frame
        .writeInt(frameBytes - Integer.BYTES)
        .writeByte(kind)
        .writeShort(code)
        .writeInt(requestId)
        .writeBytes(payload);
    if (plainSocket == null) {
      channel.writeAndFlush(frame, channel.voidPromise());
      return;
    }
    try {
      writeInOrder(plainSocket, frame, mayWriteDirectly);
    } catch (IOException | RejectedExecutionException e) {
      frame.release();
      channel.close();
    }
  }

  private synchronized void writeInOrder(
      SocketChannel socket, ByteBuf frame, boolean mayWriteDirectly) throws IOException {
    if (mayWriteDirectly
        && queuedFrameCount.get() == 0
        && System.nanoTime() - directAllowedAtNs >= 0) {
      frame.skipBytes(socket.write(ByteBuffer.wrap(frame.array())));
      directAllowedAtNs = System.nanoTime() + MIN_DIRECT_INTERVAL_NS;
      if (!frame.isReadable()) {
        return;
      }
    }
    queuedFrameCount.incrementAndGet();
    if (channel.eventLoop().inEventLoop()) {
      // An immediate write would overtake the rest of a frame that waits in the loop's task queue.
      channel.eventLoop().execute(() -> queueFrame(frame));
    } else {
      queueFrame(frame);
    }
  }

  private void queueFrame(ByteBuf frame) {
    channel.writeAndFlush(frame, channel.newPromise().addListener(completionListener));
  }
}
