package dev.headstart.core.config;

import static dev.headstart.core.config.ConfigChecks.require;

/**
 * Where other nodes and clients reach a broker.
 *
 * @param id the broker's permanent number
 * @param host a host name or IP address
 * @param port the HTTP port; the internal protocol uses port + 20 and Raft port + 40
 */
public record BrokerAddress(int id, String host, int port) {
  private static final int INTERNAL_PORT_OFFSET = 20;
  private static final int RAFT_PORT_OFFSET = 40;
  private static final int MAX_PORT = 65535 - RAFT_PORT_OFFSET;

  public BrokerAddress {
    require(id >= 0, "id", "must not be negative, found " + id);
    require(
        isValidHost(host), "host", "must be a host name or an IPv4 address, found '" + host + "'");
    require(
        port > 0 && port <= MAX_PORT,
        "port",
        "must be between 1 and " + MAX_PORT + ", found " + port);
  }

  public static boolean isValidHost(String host) {
    return host.matches("[\\w.-]+");
  }

  public int getInternalPort() {
    return port + INTERNAL_PORT_OFFSET;
  }

  public int getRaftPort() {
    return port + RAFT_PORT_OFFSET;
  }

  public String getUrl(SecurityConfig security) {
    return (security.isEnabled() ? "https://" : "http://") + host + ":" + port;
  }
}
