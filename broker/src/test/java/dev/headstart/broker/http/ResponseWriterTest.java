package dev.headstart.broker.http;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpVersion;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResponseWriterTest {
  /** Completes no write's future while the response is sent, as the TLS handler does. */
  private static final class FutureDelayer extends ChannelOutboundHandlerAdapter {
    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      var unused = context.write(message);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsProgressThatIsTooSmallForTheKernelToSignal(boolean delaysFutures) throws Exception {
    EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    try (ServerSocket listener = new ServerSocket()) {
      listener.setReceiveBufferSize(64 << 10);
      listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      Channel channel =
          new Bootstrap()
              .group(eventLoops)
              .channel(NioSocketChannel.class)
              .handler(new HttpResponseEncoder())
              .connect(listener.getLocalSocketAddress())
              .sync()
              .channel();
      if (delaysFutures) {
        channel.pipeline().addFirst(new FutureDelayer());
      }
      AtomicInteger sliceCount = new AtomicInteger();
      ResponseWriter writer =
          new ResponseWriter(
              channel,
              new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/"),
              /* keepAlive= */ true,
              new InFlightBudget(1),
              sliceCount::incrementAndGet,
              () -> {});
      try (Socket client = listener.accept()) {
        ApiResponse response = ApiResponse.ofBytes(200, "text/plain", new byte[32 << 20]);
        channel.eventLoop().submit(() -> writer.writeResponse(response)).sync();

        for (int index = 0; index < 3; index++) {
          int previousCount = sliceCount.get();
          client.getInputStream().skipNBytes(512 << 10);
          TestServer.waitUntil(() -> sliceCount.get() > previousCount);
        }
      }
    } finally {
      eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
    }
  }
}
