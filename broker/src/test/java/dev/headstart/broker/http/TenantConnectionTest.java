package dev.headstart.broker.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.ConfigLoader;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.SecurityConfig;
import dev.headstart.core.config.TenantSettings;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TenantConnectionTest {
  private static final int MAX_CONNECTIONS = 8;

  @Test
  void slowUploadsOfOneTenantKeepOnlyItsShareOfTheConnections(@TempDir Path directory)
      throws IOException {
    ConnectionHandler.Settings settings = createSettings(directory);
    List<EmbeddedChannel> channels = new ArrayList<>();

    for (int index = 0; index < MAX_CONNECTIONS; index++) {
      EmbeddedChannel channel = new EmbeddedChannel();
      channels.add(channel);
      channel
          .pipeline()
          .addLast(new ConnectionHandler(channel, settings, () -> {}))
          .fireChannelActive();
      HttpRequest head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.PUT, "/upload");
      head.headers().set("Authorization", "Bearer sky-0123456789abc").set("Content-Length", 100);
      channel.writeInbound(head);
      channel.advanceTimeBy(1, TimeUnit.SECONDS);
      channel.runPendingTasks();
    }

    assertThat(channels).filteredOn(EmbeddedChannel::isOpen).hasSize(MAX_CONNECTIONS / 2);
    channels.forEach(EmbeddedChannel::finishAndReleaseAll);
  }

  @ParameterizedTest
  @CsvSource({
    "/upload, sky-0123456789abc, true",
    "/upload, produce-0123456789abc, true",
    "/upload, unknown-0123456789abc, false",
    "/public, '', false"
  })
  void onlyAValidTokenProtectsAConnectionFromReplacement(
      String path, String token, boolean isExpected, @TempDir Path directory) throws IOException {
    AtomicBoolean isAuthorized = new AtomicBoolean();
    EmbeddedChannel channel = new EmbeddedChannel();
    ConnectionHandler handler =
        new ConnectionHandler(channel, createSettings(directory), () -> isAuthorized.set(true));
    channel.pipeline().addLast(handler).fireChannelActive();
    HttpRequest head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.PUT, path);
    head.headers().set("Authorization", "Bearer " + token).set("Content-Length", 100);

    channel.writeInbound(head);

    assertThat(isAuthorized.get()).isEqualTo(isExpected);
    channel.finishAndReleaseAll();
  }

  private static ConnectionHandler.Settings createSettings(Path directory) throws IOException {
    for (String role : List.of("produce", "consume", "admin")) {
      Files.writeString(directory.resolve(role + ".token"), role + "-0123456789abc");
    }
    Files.writeString(directory.resolve("produce-sky.token"), "sky-0123456789abc\ntenant=sky");
    TenantSettings tenants =
        TenantSettings.ofConfigured(ConfigLoader.parseTenants("sky: {match_prefix: sky-}"));
    HttpRouter router = new HttpRouter();
    router.addTenantRoute(
        "PUT", "/upload", AccessRole.PRODUCE, request -> new CompletableFuture<>());
    router.addRoute("PUT", "/public", AccessRole.PUBLIC, request -> new CompletableFuture<>());
    InFlightBudget budget = new InFlightBudget(1 << 20);
    ExchangeFactory exchanges =
        new ExchangeFactory(
            router,
            new HostCheck(HeadstartConfig.DEFAULTS),
            new AccessControl(
                new SecurityConfig(Optional.of(directory), false), () -> tenants, () -> true),
            budget,
            1 << 20);
    return new ConnectionHandler.Settings(
        exchanges::createExchange,
        budget,
        budget,
        new SharedLimit(0),
        new SharedLimit(MAX_CONNECTIONS),
        Duration.ofHours(1),
        Duration.ofHours(1),
        request -> true,
        status -> {});
  }
}
