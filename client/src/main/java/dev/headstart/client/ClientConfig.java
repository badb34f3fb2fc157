package dev.headstart.client;

import dev.headstart.core.config.HostNames;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link HeadstartClient}.
 *
 * @param urls at least one broker
 * @param discovery whether to also use the brokers that the cluster lists
 * @param tokens bearer tokens; a role without one uses the admin token, if there is one
 * @param sslContext the trust for https; null for the JVM's default
 * @param attemptTimeout the silence after which a request moves to another broker
 * @param retryTimeout the time after which a request that keeps failing is reported to the caller
 * @param compression gzip for batches that go as JSON, and Zstandard for scores. It saves network
 *     bytes, and is off because it costs CPU on both sides; turn it on when the link is the limit.
 *     A consumer that keeps falling behind requests Zstandard by itself. See
 *     journal/replay-audit.md.
 * @param zone the {@code node.zone} of the brokers to use while one of them is healthy; null for
 *     all
 */
public record ClientConfig(
    List<URI> urls,
    boolean discovery,
    Map<Role, String> tokens,
    @Nullable SSLContext sslContext,
    Duration attemptTimeout,
    Duration retryTimeout,
    boolean compression,
    @Nullable String zone) {

  public ClientConfig {
    if (urls.isEmpty()) {
      throw new IllegalArgumentException("urls must name at least one broker");
    }
    if (attemptTimeout.toMillis() <= 0 || retryTimeout.toMillis() <= 0) {
      throw new IllegalArgumentException("a timeout must be at least 1 ms");
    }
    urls = urls.stream().map(ClientConfig::normalizeUrl).distinct().toList();
    tokens = Map.copyOf(tokens);
  }

  public ClientConfig(
      List<URI> urls,
      boolean discovery,
      Map<Role, String> tokens,
      @Nullable SSLContext sslContext,
      Duration attemptTimeout,
      Duration retryTimeout,
      boolean compression) {
    this(urls, discovery, tokens, sslContext, attemptTimeout, retryTimeout, compression, null);
  }

  /** Returns the defaults: an attempt timeout of 600 ms and a retry timeout of 2 minutes. */
  public static ClientConfig of(List<URI> urls) {
    return new ClientConfig(
        urls, true, Map.of(), null, Duration.ofMillis(600), Duration.ofMinutes(2), false);
  }

  public ClientConfig withBrokers(List<URI> newUrls, boolean newDiscovery) {
    return new ClientConfig(
        newUrls, newDiscovery, tokens, sslContext, attemptTimeout, retryTimeout, compression, zone);
  }

  public ClientConfig withCredentials(Map<Role, String> newTokens, @Nullable SSLContext context) {
    return new ClientConfig(
        urls, discovery, newTokens, context, attemptTimeout, retryTimeout, compression, zone);
  }

  public ClientConfig withAttemptTimeout(Duration timeout) {
    return new ClientConfig(
        urls, discovery, tokens, sslContext, timeout, retryTimeout, compression, zone);
  }

  public ClientConfig withRetryTimeout(Duration timeout) {
    return new ClientConfig(
        urls, discovery, tokens, sslContext, attemptTimeout, timeout, compression, zone);
  }

  public ClientConfig withCompression(boolean enabled) {
    return new ClientConfig(
        urls, discovery, tokens, sslContext, attemptTimeout, retryTimeout, enabled, zone);
  }

  /**
   * Prefers the brokers in {@code newZone}, which saves traffic between zones. It needs discovery.
   */
  public ClientConfig withZone(@Nullable String newZone) {
    return new ClientConfig(
        urls, discovery, tokens, sslContext, attemptTimeout, retryTimeout, compression, newZone);
  }

  /** Returns a context that trusts only the certificate authorities in {@code pem}. */
  public static SSLContext createSslContext(byte[] pem)
      throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    for (Certificate authority :
        CertificateFactory.getInstance("X.509")
            .generateCertificates(new ByteArrayInputStream(pem))) {
      store.setCertificateEntry("authority-" + store.size(), authority);
    }
    if (store.size() == 0) {
      throw new CertificateException("pem has no certificate");
    }
    TrustManagerFactory trust =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context;
  }

  @Nullable String findToken(Role role) {
    return tokens.containsKey(role) ? tokens.get(role) : tokens.get(Role.ADMIN);
  }

  static URI normalizeUrl(URI url) {
    String scheme = String.valueOf(url.getScheme()).toLowerCase(Locale.ROOT);
    if (!scheme.matches("https?")
        || !hasValidAuthority(url)
        || url.getUserInfo() != null
        || url.getQuery() != null
        || !url.getPath().matches("/*")) {
      throw new IllegalArgumentException(
          "a broker URL must have the form http://HOST:PORT or https://HOST:PORT, found " + url);
    }
    String host = url.getRawAuthority().replaceFirst(":[0-9]*$", "");
    Optional<String> violation = HostNames.findViolation(host, scheme.equals("https"));
    if (violation.isPresent() && !host.startsWith("[")) {
      throw new IllegalArgumentException("the host of a broker URL " + violation.get());
    }
    return URI.create(scheme + "://" + url.getRawAuthority());
  }

  /** {@link URI} finds no host in a name with an underscore, which DNS and containers allow. */
  private static boolean hasValidAuthority(URI url) {
    if (url.getHost() != null) {
      return url.getPort() <= 65535;
    }
    String authority = url.getRawAuthority();
    if (authority == null || !authority.contains("_")) {
      return false;
    }
    return hasValidAuthority(URI.create("//" + authority.replace('_', 'x')))
        && !authority.contains("@");
  }

  /** Omits the tokens. */
  @Override
  public String toString() {
    return "ClientConfig" + urls;
  }
}
