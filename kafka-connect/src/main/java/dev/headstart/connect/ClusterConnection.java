package dev.headstart.connect;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.client.ClientConfig;
import dev.headstart.client.HeadstartClient;
import dev.headstart.client.RequestRejectedException;
import dev.headstart.client.Role;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.common.config.ConfigException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A task's client. Connect never restarts a failed task, so it connects on first use and waits out
 * an outage of any length. Thread-safe.
 */
final class ClusterConnection implements AutoCloseable {
  static final String PLUGIN_VERSION =
      Objects.requireNonNullElse(
          ClusterConnection.class.getPackage().getImplementationVersion(), "unknown");

  private static final Logger LOG = LoggerFactory.getLogger(ClusterConnection.class);
  private static final String URLS = "headstart.urls";
  private static final String CREDENTIALS = "headstart.credentials.directory";
  private static final String DISCOVERY = "headstart.discovery";
  private static final long RETRY_DELAY_MS = 500;
  private static final int MAX_IDENTIFIER_BYTES = 256;

  interface ClientCall<T> {
    T call(HeadstartClient client) throws IOException, InterruptedException;
  }

  private final ClientConfig config;
  private volatile @Nullable HeadstartClient client;
  private volatile boolean closed;

  /** Reads {@code role}'s credentials. Throws {@link ConfigException} for an invalid setting. */
  ClusterConnection(AbstractConfig settings, Role role) {
    String directory = settings.getString(CREDENTIALS);
    try {
      ClientConfig anonymous =
          ClientConfig.of(settings.getList(URLS).stream().map(URI::create).toList());
      anonymous = anonymous.withBrokers(anonymous.urls(), settings.getBoolean(DISCOVERY));
      config = directory == null ? anonymous : addCredentials(anonymous, Path.of(directory), role);
    } catch (IllegalArgumentException e) {
      throw new ConfigException(URLS, settings.getList(URLS), e.getMessage());
    } catch (IOException | GeneralSecurityException e) {
      throw new ConfigException(CREDENTIALS, directory, e.toString());
    }
  }

  static ConfigDef defineSettings() {
    return new ConfigDef()
        .define(URLS, ConfigDef.Type.LIST, Importance.HIGH, "The brokers' URLs.")
        .define(
            CREDENTIALS,
            ConfigDef.Type.STRING,
            null,
            Importance.HIGH,
            "The 'produce' directory of 'headstart credentials' for a sink, and 'consume' for a source.")
        .define(
            DISCOVERY,
            ConfigDef.Type.BOOLEAN,
            true,
            Importance.LOW,
            "Whether to also use the brokers that the cluster lists.");
  }

  /** Repeats {@code call} until it returns, is rejected by a broker, or this connection closes. */
  <T> T retryCall(ClientCall<T> call) throws RequestRejectedException, InterruptedException {
    while (!closed) {
      try {
        return call.call(getClient());
      } catch (IOException e) {
        if (e instanceof RequestRejectedException rejection && !rejection.mayBeProxyOutage()) {
          throw rejection;
        }
        if (!(e instanceof InterruptedIOException)) {
          LOG.warn("Headstart is unavailable: {}", e.getMessage());
        }
        Thread.sleep(RETRY_DELAY_MS);
      }
    }
    throw new InterruptedException("the connection is closed");
  }

  /** Sends an idempotent request with the produce role, and returns the response's body. */
  byte[] sendRequest(String method, String target, byte @Nullable [] body)
      throws RequestRejectedException, InterruptedException {
    return retryCall(
        connected ->
            connected.requestJson(Role.PRODUCE, method, target, body, config.attemptTimeout()));
  }

  /** An attempt may take {@code minTimeout}, if that exceeds the client's attempt timeout. */
  byte[] putBatch(
      long sequence, HeadstartClient.TargetSource target, byte[] jsonLines, Duration minTimeout)
      throws RequestRejectedException, InterruptedException {
    Duration timeout = Collections.max(List.of(minTimeout, config.attemptTimeout()));
    return retryCall(connected -> connected.putBatch(target, sequence, jsonLines, timeout));
  }

  @Override
  public void close() {
    closed = true;
    HeadstartClient connected = client;
    if (connected != null) {
      connected.close();
    }
  }

  private synchronized HeadstartClient getClient() throws IOException {
    HeadstartClient connected = client;
    if (connected == null) {
      connected = HeadstartClient.connect(config);
      client = connected;
      if (closed) {
        connected.close();
      }
    }
    return connected;
  }

  private static ClientConfig addCredentials(ClientConfig config, Path directory, Role role)
      throws IOException, GeneralSecurityException {
    if (config.urls().stream().anyMatch(url -> !url.getScheme().equals("https"))) {
      throw new IllegalArgumentException(CREDENTIALS + " needs https URLs");
    }
    Path tokenFile = directory.resolve(role.name().toLowerCase(Locale.ROOT) + ".token");
    return config.withCredentials(
        Map.of(role, Files.readString(tokenFile).strip()),
        ClientConfig.createSslContext(Files.readAllBytes(directory.resolve("ca.pem"))));
  }

  /** Returns {@code id}, or its hash if it exceeds the default limits.max_identifier_size. */
  static String shortenIdentifier(String id) {
    byte[] bytes = id.getBytes(UTF_8);
    return bytes.length <= MAX_IDENTIFIER_BYTES ? id : "kafka:" + UUID.nameUUIDFromBytes(bytes);
  }

  /** Percent-encodes a path segment or a query value of a request's target. */
  static String encodeComponent(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }
}
