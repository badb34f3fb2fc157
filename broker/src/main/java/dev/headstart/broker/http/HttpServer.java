package dev.headstart.broker.http;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.task.PauseDetector;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The broker's HTTP/1.1 listener. It has its own event loops, so that parsing and encoding never
 * delay the heartbeats of the internal transport.
 */
public final class HttpServer implements AutoCloseable {
  /** Parsing is most of a busy broker's work. Above 8 cores, half are left to everything else. */
  private static final int THREAD_COUNT =
      computeThreadCount(Runtime.getRuntime().availableProcessors());

  /** Each arena may hold a partly used chunk. */
  private static final int ARENA_COUNT = 4;

  /**
   * A stream can hand over only this much per turn of the event loop, which bounds its rate when
   * turns are slow. A stalled consumer holds as much direct memory.
   */
  static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(512 << 10, 1 << 20);

  /**
   * Netty's default allocator keeps chunks of up to 8 MiB for each writing thread, so unread
   * streams would take several times their budget. This one has shared chunks of 2 MiB, and frees
   * them.
   */
  private static final ByteBufAllocator ALLOCATOR =
      new PooledByteBufAllocator(
          /* preferDirect= */ true,
          /* nHeapArena= */ ARENA_COUNT,
          /* nDirectArena= */ ARENA_COUNT,
          /* pageSize= */ 8192,
          /* maxOrder= */ 8,
          /* smallCacheSize= */ 0,
          /* normalCacheSize= */ 0,
          /* useCacheForAllThreads= */ false);

  private final EventLoopGroup eventLoops;
  private final ConnectionInitializer connections;
  private final Channel listener;
  private final int port;

  private HttpServer(
      EventLoopGroup eventLoops, ConnectionInitializer connections, Channel listener) {
    this.connections = connections;
    this.eventLoops = eventLoops;
    this.listener = listener;
    port = ((InetSocketAddress) listener.localAddress()).getPort();
  }

  /** Serves {@code router} on {@code node.bind_host}; port 0 picks a free port. */
  public static HttpServer start(
      HeadstartConfig config, int port, HttpRouter router, MeterRegistry meters) {
    PauseDetector pauses = new PauseDetector(config.storage());
    ConnectionInitializer initializer = new ConnectionInitializer(config, router, pauses, meters);
    EventLoopGroup eventLoops =
        new MultiThreadIoEventLoopGroup(
            THREAD_COUNT, new DefaultThreadFactory("http", true), NioIoHandler.newFactory());
    pauses.startTicking(eventLoops);
    String host = config.node().bindHost();
    ChannelFuture bound =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.ALLOCATOR, ALLOCATOR)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, WATER_MARK)
            .childHandler(initializer)
            .bind(host, port)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      shutDownEventLoops(eventLoops);
      throw new InvalidInputException(
          "cannot serve HTTP on " + host + ":" + port + ": " + bound.cause().getMessage(),
          bound.cause());
    }
    return new HttpServer(eventLoops, initializer, bound.channel());
  }

  private static int computeThreadCount(int coreCount) {
    return Math.max(Math.min(4, coreCount), coreCount / 2);
  }

  public int getPort() {
    return port;
  }

  /** Closes each connection after its next response, which tells the client so. */
  public void disableKeepAlive() {
    connections.disableKeepAlive();
  }

  /** Refuses new connections, and continues to serve the open ones. Blocks. */
  public void closeListener() {
    listener.close().awaitUninterruptibly(1, TimeUnit.SECONDS);
  }

  public boolean hasConnections() {
    return connections.hasConnections();
  }

  /** True while a request has neither its complete response nor the start of its stream. */
  public boolean isAnswering() {
    return connections.isAnswering();
  }

  /** Completes once no request that arrived before this call can be answered. */
  public CompletableFuture<Boolean> closeConnections() {
    return connections.closeConnections();
  }

  /** Closes the listener and every connection; clients retry on another broker. */
  @Override
  public void close() {
    shutDownEventLoops(eventLoops);
  }

  private static void shutDownEventLoops(EventLoopGroup eventLoops) {
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
  }
}
