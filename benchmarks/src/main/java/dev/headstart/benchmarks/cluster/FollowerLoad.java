package dev.headstart.benchmarks.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.LineBasedFrameDecoder;
import java.net.URI;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Follows the series of matches m1 to m3. Of ten followers, five read a match, four one player and
 * one every player. A row's delay runs from the end of its second, before which its last message
 * was received, to its arrival.
 */
final class FollowerLoad implements AutoCloseable {
  private static final Pattern START = Pattern.compile("\"start_ms\":([0-9]+)");

  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(2, NioIoHandler.newFactory());
  private final Histogram delaysMs = new ConcurrentHistogram(2);
  private final AtomicInteger closedCount = new AtomicInteger();
  private final int followerCount;

  FollowerLoad(List<URI> urls, int followerCount, boolean readsHistory) {
    this.followerCount = followerCount;
    Bootstrap bootstrap =
        new Bootstrap()
            .group(eventLoops)
            .channel(NioSocketChannel.class)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(new LineBasedFrameDecoder(1 << 16), new RowHandler());
                  }
                });
    for (int index = 0; index < followerCount; index++) {
      URI url = urls.get(index / 30 % urls.size());
      String selection =
          index % 10 < 5 ? "" : index % 10 < 9 ? "&player=p" + (1 + index / 10 % 22) : "&by=player";
      String request =
          "GET /v1/matches/m%d/series?from_ms=%d%s HTTP/1.1\r\nHost: %s\r\nAccept: text/event-stream\r\n\r\n"
              .formatted(
                  1 + index % 3,
                  readsHistory ? 0 : System.currentTimeMillis(),
                  readsHistory ? "&by=player" : selection,
                  url.getAuthority());
      bootstrap
          .connect(url.getHost(), url.getPort())
          .syncUninterruptibly()
          .channel()
          .writeAndFlush(Unpooled.copiedBuffer(request, UTF_8))
          .syncUninterruptibly();
    }
  }

  String formatFigures() {
    return "followers=%d followers_closed=%d rows=%d row_delay_p50_ms=%d row_delay_p99_ms=%d row_delay_max_ms=%d"
        .formatted(
            followerCount,
            closedCount.get(),
            delaysMs.getTotalCount(),
            delaysMs.getValueAtPercentile(50),
            delaysMs.getValueAtPercentile(99),
            delaysMs.getMaxValue());
  }

  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private final class RowHandler extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf line) {
      Matcher start = START.matcher(line.toString(UTF_8));
      if (start.find()) {
        delaysMs.recordValue(
            Math.max(0, System.currentTimeMillis() - Long.parseLong(start.group(1)) - 1000));
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      closedCount.incrementAndGet();
    }
  }
}
