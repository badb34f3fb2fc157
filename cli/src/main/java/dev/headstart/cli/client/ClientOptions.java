package dev.headstart.cli.client;

import dev.headstart.client.ClientConfig;
import dev.headstart.client.HeadstartClient;
import dev.headstart.client.RequestRejectedException;
import dev.headstart.client.Role;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.Json;
import dev.headstart.core.io.UserFiles;
import dev.headstart.core.security.Credentials;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that talks to a cluster over HTTP. */
public final class ClientOptions {
  @Option(
      names = "--url",
      paramLabel = "URL",
      split = ",",
      defaultValue = "http://127.0.0.1:7400",
      description =
          "A broker (default: ${DEFAULT-VALUE}). One is enough, since the others are discovered; repeat it to start while that one is down.")
  List<URI> urls = new ArrayList<>();

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description =
          "A directory with ca.pem and the token files that the command needs, from `headstart credentials`.")
  @Nullable Path credentialsDirectory;

  @Option(
      names = "--no-discovery",
      description = "Uses only the given URLs, as behind a proxy or a tunnel.")
  boolean noDiscovery;

  @Option(
      names = "--zone",
      paramLabel = "ZONE",
      description = "Prefers the brokers with this node.zone while one of them is healthy.")
  @Nullable String zone;

  @Option(
      names = "--retry-timeout",
      paramLabel = "DURATION",
      description =
          "How long to retry one request (default: 2m for messages, 15s for other requests).")
  @Nullable Duration retryTimeout;

  public ClientConfig createConfig() {
    try {
      ClientConfig config = ClientConfig.of(urls).withBrokers(urls, !noDiscovery).withZone(zone);
      if (retryTimeout != null) {
        config = config.withRetryTimeout(retryTimeout);
      }
      return credentialsDirectory == null
          ? config
          : addCredentials(config, new Credentials(credentialsDirectory));
    } catch (IllegalArgumentException e) {
      throw new InvalidInputException(String.valueOf(e.getMessage()), e);
    }
  }

  /** Throws unless the cluster answers within 5 seconds, also without discovery. */
  public static HeadstartClient connectClient(ClientConfig config) throws IOException {
    HeadstartClient client = HeadstartClient.connect(config);
    try {
      if (!config.discovery()) {
        client.requireReachable();
      }
      return client;
    } catch (IOException e) {
      client.close();
      throw e;
    }
  }

  /** Returns the body of a GET that needs the consume role, such as {@code /v1/status}. */
  public <T> T getJson(String target, Class<T> responseType) throws IOException {
    return requestJson(Role.CONSUME, "GET", target, null, Duration.ofSeconds(1), responseType);
  }

  /**
   * Sends one idempotent request with failover. A 4xx becomes an {@link InvalidInputException}.
   *
   * @param body a value for {@link Json#encode}, or null
   * @param attemptTimeout how long one broker may take to answer
   */
  public <T> T requestJson(
      Role role,
      String method,
      String target,
      @Nullable Object body,
      Duration attemptTimeout,
      Class<T> responseType)
      throws IOException {
    ClientConfig config = createConfig();
    if (retryTimeout == null) {
      config = config.withRetryTimeout(attemptTimeout.plusSeconds(14));
    }
    try (HeadstartClient client = connectClient(config)) {
      return Json.decode(
          client.requestJson(
              role, method, target, body == null ? null : Json.encode(body), attemptTimeout),
          responseType);
    } catch (RequestRejectedException e) {
      throw createInputError(e);
    }
  }

  public static InvalidInputException createInputError(RequestRejectedException rejection) {
    return new InvalidInputException(
        rejection.getMessage() + (rejection.isUnauthorized() ? "; check --credentials" : ""),
        rejection);
  }

  /** Adds the certificate authority and whichever tokens the directory holds. */
  public static ClientConfig addCredentials(ClientConfig config, Credentials credentials) {
    if (config.urls().stream().anyMatch(url -> !url.getScheme().equals("https"))) {
      throw new InvalidInputException(
          "--credentials needs an https --url, so that no token is sent in clear text; found "
              + config.urls());
    }
    Path authority = credentials.getAuthorityCertificate();
    byte[] pem = UserFiles.readBytes(authority);
    Map<Role, String> tokens = new EnumMap<>(Role.class);
    for (Role role : Role.values()) {
      String name = role.name().toLowerCase(Locale.ROOT);
      if (Files.isReadable(credentials.getTokenFile(name))) {
        tokens.put(role, credentials.readToken(name));
      }
    }
    try {
      return config.withCredentials(tokens, ClientConfig.createSslContext(pem));
    } catch (GeneralSecurityException | IOException e) {
      throw new InvalidInputException(
          authority + " is not a PEM certificate: " + e.getMessage(), e);
    }
  }
}
