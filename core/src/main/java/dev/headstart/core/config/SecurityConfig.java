package dev.headstart.core.config;

import dev.headstart.core.security.Credentials;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The {@code security} section.
 *
 * @param credentialsDirectory this node's directory from {@code headstart credentials}; it turns on
 *     TLS and tokens
 * @param trustedNetwork lets a broker listen beyond loopback without credentials, which saves the
 *     CPU cost of TLS. It is off because any peer could then read and administer the cluster; turn
 *     it on only inside an isolated network (journal/security.md).
 */
public record SecurityConfig(Optional<Path> credentialsDirectory, boolean trustedNetwork) {
  public static final SecurityConfig DEFAULTS = new SecurityConfig(Optional.empty(), false);

  public boolean isEnabled() {
    return credentialsDirectory.isPresent();
  }

  public Optional<Credentials> getCredentials() {
    return credentialsDirectory.map(Credentials::new);
  }
}
