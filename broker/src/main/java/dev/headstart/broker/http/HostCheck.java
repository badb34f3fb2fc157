package dev.headstart.broker.http;

import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.config.HeadstartConfig;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps a web page from reaching a loopback broker under the page's own DNS name, for which the
 * browser would allow every request (journal/security.md). With tokens, such a page gains nothing.
 */
final class HostCheck {
  private final boolean isEnabled;
  private final boolean usesDefaultPort;
  private final Set<String> allowedHosts;
  private volatile String lastAllowedHeader = "localhost";

  HostCheck(HeadstartConfig config) {
    InetSocketAddress bound = new InetSocketAddress(config.node().bindHost(), 0);
    isEnabled =
        !config.security().isEnabled()
            && !bound.isUnresolved()
            && bound.getAddress().isLoopbackAddress();
    usesDefaultPort = config.cluster().brokers().stream().anyMatch(broker -> broker.port() == 80);
    allowedHosts =
        Stream.of(
                Stream.of(config.node().bindHost()),
                config.cluster().brokers().stream().map(BrokerAddress::host),
                config.node().allowedHosts().stream())
            .flatMap(hosts -> hosts.map(HostCheck::parseHost))
            .collect(Collectors.toUnmodifiableSet());
  }

  /** Throws 403 if {@code header} is a name that anyone could have pointed at this machine. */
  void checkHost(String header) {
    if (!isEnabled || header.equals(lastAllowedHeader)) {
      return;
    }
    String host = parseHost(header);
    // A proxy's name for its upstreams has neither a dot nor a port, whereas a page names the port.
    boolean isUpstreamName = !usesDefaultPort && !header.contains(".") && !header.contains(":");
    if (!isUpstreamName
        && !host.equals("localhost")
        && !NetUtil.isValidIpV4Address(host)
        && !NetUtil.isValidIpV6Address(host)
        && !host.endsWith(".localhost")
        && !allowedHosts.contains(host)) {
      throw new ApiException(
          403,
          "the Host \"" + host + "\" is not in node.allowed_hosts, and this broker has no tokens");
    }
    lastAllowedHeader = header;
  }

  private static String parseHost(String authority) {
    return authority.toLowerCase(Locale.ROOT).replaceFirst("\\.?(:[0-9]*)?$", "");
  }
}
