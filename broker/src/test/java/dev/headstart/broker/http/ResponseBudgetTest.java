package dev.headstart.broker.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.TenantSettings;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Responses that each take the whole budget, with a simulated clock and simulated sockets. */
class ResponseBudgetTest {
  private static final int BODY_BYTES = 1 << 20;
  private static final Duration MIN_STALL = Duration.ofSeconds(1);

  private long nowNs;
  private final InFlightBudget budget = new InFlightBudget(BODY_BYTES, MIN_STALL, () -> nowNs);
  private final List<Client> clients = new ArrayList<>();

  private record PendingWrite(long endOffset, ChannelPromise promise) {}

  /** A socket that completes a write once the client has read all of it. */
  private static final class Client extends ChannelOutboundHandlerAdapter {
    final EmbeddedChannel channel = new EmbeddedChannel();
    final Queue<PendingWrite> writes = new ArrayDeque<>();
    long writtenBytes;
    long readOffset;
    int status;

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      if (message instanceof HttpResponse head) {
        status = head.status().code();
      }
      if (message instanceof HttpContent content) {
        writtenBytes += content.content().readableBytes();
      }
      writes.add(new PendingWrite(writtenBytes, promise));
      ReferenceCountUtil.release(message);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
      writes.forEach(write -> write.promise().tryFailure(new ClosedChannelException()));
    }

    void readBytes(int byteCount) {
      readOffset += byteCount;
      while (!writes.isEmpty() && writes.element().endOffset() <= readOffset) {
        writes.remove().promise().trySuccess();
      }
    }
  }

  @AfterEach
  void disconnectClients() {
    clients.forEach(client -> client.channel.close().syncUninterruptibly());
    assertThat(budget.getReservedBytes()).isZero();
  }

  @Test
  void refusesOtherResponsesWhileASlowClientKeepsReading() {
    Client slow = requestResponse();
    while (slow.readOffset < BODY_BYTES) {
      nowNs += MIN_STALL.toNanos() - 1;
      assertThat(requestResponse().status).isEqualTo(503);
      slow.readBytes(64 << 10);
    }

    assertThat(slow.writtenBytes).isEqualTo(BODY_BYTES);
    assertThat(slow.channel.isOpen()).isTrue();
    assertThat(requestResponse().status).isEqualTo(200);
  }

  @Test
  void evictsAClientThatStopsReading() {
    Client stalled = requestResponse();
    stalled.readBytes(BODY_BYTES / 2);
    nowNs += MIN_STALL.toNanos();

    assertThat(requestResponse().status).isEqualTo(200);
    assertThat(stalled.channel.isOpen()).isFalse();
  }

  private Client requestResponse() {
    HeadstartConfig config = HeadstartConfig.DEFAULTS;
    HttpRouter router = new HttpRouter();
    router.addSyncRoute(
        "GET",
        "/large",
        AccessRole.CONSUME,
        request -> ApiResponse.ofBytes(200, "text/plain", new byte[BODY_BYTES]));
    ExchangeFactory exchanges =
        new ExchangeFactory(
            router,
            new HostCheck(config),
            new AccessControl(config.security(), () -> TenantSettings.NONE, () -> true),
            new InFlightBudget(BODY_BYTES),
            BODY_BYTES);
    Client client = new Client();
    clients.add(client);
    ConnectionHandler.Settings settings =
        new ConnectionHandler.Settings(
            exchanges::createExchange,
            budget,
            new InFlightBudget(BODY_BYTES),
            new SharedLimit(0),
            new SharedLimit(1),
            Duration.ofHours(1),
            Duration.ofHours(1),
            request -> true,
            status -> {});
    client
        .channel
        .pipeline()
        .addLast(client, new ConnectionHandler(client.channel, settings, () -> {}));
    client.channel.writeInbound(
        new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/large"),
        LastHttpContent.EMPTY_LAST_CONTENT);
    return client;
  }
}
