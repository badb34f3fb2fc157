package dev.headstart.broker.http;

import dev.headstart.broker.http.ConnectionHandler.Settings;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.LimitsConfig;
import dev.headstart.core.security.Credentials;
import dev.headstart.core.security.KeyPairFiles;
import dev.headstart.core.task.PauseDetector;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.cors.CorsConfig;
import io.netty.handler.codec.http.cors.CorsConfigBuilder;
import io.netty.handler.codec.http.cors.CorsHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.GlobalEventExecutor;
import io.netty.util.internal.PlatformDependent;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;

/**
 * Builds the pipeline of each accepted connection, and enforces {@code limits.max_connections}. At
 * the limit, a new connection replaces the oldest anonymous one. If there is none, a few get a 503
 * that names the limit, and any others are closed at once.
 */
final class ConnectionInitializer extends ChannelInitializer<Channel> {
  private static final int MAX_EXCESS_CONNECTIONS = 64;
  private static final Duration EXCESS_CONNECTION_TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_CONTENT_CHUNK_BYTES = 64 << 10;

  /** Holds three percent-encoded identifiers of the largest size, and a position. */
  private static final int MAX_REQUEST_LINE_BYTES = 16 << 10;

  private final AtomicInteger connectionCount = new AtomicInteger();
  private final ChannelGroup channels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
  private final AnonymousConnections anonymous = new AnonymousConnections();
  private final int maxConnections;
  private final PauseDetector pauses;
  private final Optional<Supplier<SslContext>> tls;
  private final Optional<CorsConfig> cors;
  private final Settings normalSettings;
  private final Settings excessSettings;
  private volatile boolean isKeepAliveEnabled = true;

  ConnectionInitializer(
      HeadstartConfig config, HttpRouter router, PauseDetector pauses, MeterRegistry meters) {
    this.pauses = pauses;
    LimitsConfig limits = config.limits();
    InFlightBudget budget = new InFlightBudget(limits.maxInFlightSize().bytes());
    // Separate, so that clients that stop reading cannot cause the refusal of a batch.
    InFlightBudget responseBudget = new InFlightBudget(limits.maxInFlightSize().bytes());
    // Replicas and peers need direct memory too, and a broker that has none left exits.
    InFlightBudget streamBudget =
        new InFlightBudget(
            PlatformDependent.maxDirectMemory() / 4, Duration.ZERO, System::nanoTime);
    SharedLimit streamPermits =
        new SharedLimit(limits.maxConnections() - limits.maxConnections() / 4);
    SharedLimit connectionPermits = new SharedLimit(limits.maxConnections());
    ExchangeFactory exchanges =
        new ExchangeFactory(
            router,
            new HostCheck(config),
            new AccessControl(config.security(), router::getTenants, router::hasCurrentTenants),
            budget,
            (int) limits.maxBodySize().bytes());
    Map<Integer, Counter> countersByStatus = new ConcurrentHashMap<>();
    Function<Integer, Counter> counterFactory =
        status -> meters.counter("headstart.http.responses", "status", status.toString());
    IntConsumer statusCounter =
        status -> countersByStatus.computeIfAbsent(status, counterFactory).increment();
    maxConnections = limits.maxConnections();
    tls =
        config
            .security()
            .getCredentials()
            .map(
                files ->
                    files.watchCertificate(
                        "HTTPS certificate",
                        Credentials::selectHttpsCertificate,
                        ConnectionInitializer::createTlsContext));
    cors =
        Optional.of(config.security().allowedOrigins())
            .filter(origins -> !origins.isEmpty())
            .map(ConnectionInitializer::createCorsConfig);
    normalSettings =
        new Settings(
            exchanges::createExchange,
            responseBudget,
            streamBudget,
            streamPermits,
            connectionPermits,
            limits.requestTimeout(),
            limits.idleTimeout(),
            this::mayKeepAlive,
            statusCounter);
    excessSettings =
        new Settings(
            (request, evictionListener) -> {
              throw ApiException.ofUnavailable(
                  "this broker has reached limits.max_connections of " + maxConnections);
            },
            responseBudget,
            streamBudget,
            streamPermits,
            new SharedLimit(0),
            EXCESS_CONNECTION_TIMEOUT,
            EXCESS_CONNECTION_TIMEOUT,
            request -> false,
            statusCounter);
    Gauge.builder("headstart.http.connections", connectionCount::get).register(meters);
    Gauge.builder("headstart.http.in.flight.bytes", budget::getReservedBytes).register(meters);
    Gauge.builder("headstart.http.unsent.bytes", responseBudget::getReservedBytes).register(meters);
    Gauge.builder("headstart.http.stream.bytes", streamBudget::getReservedBytes).register(meters);
  }

  void disableKeepAlive() {
    isKeepAliveEnabled = false;
  }

  boolean hasConnections() {
    return connectionCount.get() > 0;
  }

  boolean isAnswering() {
    return channels.stream()
        .map(channel -> channel.pipeline().get(ConnectionHandler.class))
        .anyMatch(handler -> handler != null && handler.isAnswering());
  }

  CompletableFuture<Boolean> closeConnections() {
    CompletableFuture<Boolean> closed = new CompletableFuture<>();
    var unused = channels.close().addListener(done -> closed.complete(true));
    return closed;
  }

  @Override
  protected void initChannel(Channel channel) {
    int excessCount = connectionCount.incrementAndGet() - maxConnections;
    if (excessCount <= 0 || anonymous.closeOldestConnection()) {
      excessCount = 0;
      anonymous.addConnection(channel);
    }
    channel.closeFuture().addListener(closed -> connectionCount.decrementAndGet());
    if (excessCount > MAX_EXCESS_CONNECTIONS) {
      channel.close().addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
      return;
    }
    channels.add(channel);
    channel.pipeline().addLast(new StaleRequestFilter(pauses));
    tls.ifPresent(context -> channel.pipeline().addLast(context.get().newHandler(channel.alloc())));
    channel
        .pipeline()
        .addLast(
            new HttpServerCodec(
                new HttpDecoderConfig()
                    .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
                    .setMaxChunkSize(MAX_CONTENT_CHUNK_BYTES)));
    ConnectionHandler handler =
        new ConnectionHandler(
            channel,
            excessCount > 0 ? excessSettings : normalSettings,
            () -> anonymous.removeConnection(channel));
    cors.ifPresent(
        config ->
            channel
                .pipeline()
                .addLast(new PreflightGuard(handler::isIdle), new CorsHandler(config)));
    channel.pipeline().addLast(handler);
  }

  /**
   * Readers of matches and scores may number thousands, and one that polls, or retries a 503, would
   * hold its connection indefinitely. The last quarter of the connections is left to producers.
   */
  private boolean mayKeepAlive(HttpRequest request) {
    if (!isKeepAliveEnabled) {
      return false;
    }
    return connectionCount.get() <= maxConnections - maxConnections / 4
        || !(request.uri().startsWith("/v1/matches")
            || request.uri().startsWith("/v1/scores")
            || request.uri().startsWith("/v1/corrections"));
  }

  private static CorsConfig createCorsConfig(List<String> origins) {
    return (origins.contains("*")
            ? CorsConfigBuilder.forAnyOrigin()
            : CorsConfigBuilder.forOrigins(origins.toArray(String[]::new)))
        .allowedRequestMethods(HttpMethod.GET)
        .allowedRequestHeaders("Authorization", "Last-Event-ID", "If-None-Match")
        .exposeHeaders(
            "Headstart-Offsets",
            "Headstart-End-Offsets",
            "Headstart-Resume-From",
            "Headstart-From-Ms",
            "Headstart-Missing",
            "Headstart-Filtered",
            "Headstart-Timeline",
            "ETag",
            "Retry-After")
        .maxAge(Duration.ofMinutes(10).toSeconds())
        .build();
  }

  private static SslContext createTlsContext(Credentials credentials) {
    KeyPairFiles pair = credentials.readHttpsKeyPair();
    try {
      return SslContextBuilder.forServer(pair.key(), pair.chain())
          .protocols("TLSv1.3", "TLSv1.2")
          .build();
    } catch (SSLException | IllegalArgumentException e) {
      throw new InvalidInputException("cannot set up HTTPS: " + e.getMessage(), e);
    }
  }
}
