package dev.headstart.core.security;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.io.UserFiles;
import java.nio.file.Path;

/**
 * The files of a credentials directory: PEM certificates, PKCS#8 keys and bearer tokens.
 *
 * <p>The certificate authority signs broker certificates only. The agent certificate is self-signed
 * and trusted only on the internal port, so a worker machine cannot act as a broker.
 */
public record Credentials(Path directory) {
  /** The subject of every broker certificate. */
  public static final String BROKER_SUBJECT = "CN=headstart-broker";

  /** The subject of the certificate authority. */
  public static final String AUTHORITY_SUBJECT = "CN=headstart-authority";

  public Path getAuthorityCertificate() {
    return directory.resolve("ca.pem");
  }

  public Path getBrokerCertificate() {
    return directory.resolve("broker.pem");
  }

  public Path getBrokerKey() {
    return directory.resolve("broker.key");
  }

  public Path getAgentCertificate() {
    return directory.resolve("agent.pem");
  }

  public Path getAgentKey() {
    return directory.resolve("agent.key");
  }

  /** Returns the token file of {@code role}: produce, consume or admin. */
  public Path getTokenFile(String role) {
    return directory.resolve(role + ".token");
  }

  public String readToken(String role) {
    String token = UserFiles.readText(getTokenFile(role)).strip();
    if (!token.matches("[\\w.~+/=-]{16,}")) {
      throw new InvalidInputException(
          getTokenFile(role) + " must hold one token of at least 16 letters and digits");
    }
    return token;
  }
}
