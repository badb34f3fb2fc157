package dev.headstart.core.security;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.io.UserFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;
import java.util.function.Supplier;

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

  /** Reads the operator's own pair for HTTPS, if there is one, and otherwise the broker's. */
  public KeyPairFiles readHttpsKeyPair() {
    return Files.notExists(getHttpsCertificate())
        ? KeyPairFiles.read(getBrokerCertificate(), getBrokerKey())
        : KeyPairFiles.read(getHttpsCertificate(), directory.resolve("https.key"));
  }

  public Path getHttpsCertificate() {
    return directory.resolve("https.pem");
  }

  /** Returns the result of {@code loader}, which is called again after a file has changed. */
  public <T> Supplier<T> watchFiles(String name, Function<Credentials, T> loader) {
    return ReloadingValue.load(name, directory, () -> loader.apply(this));
  }

  /** Returns the file of a token, whose name is a role with an optional suffix such as "-bbc". */
  public Path getTokenFile(String name) {
    return directory.resolve(name + ".token");
  }

  public String readToken(String role) {
    return parseToken(role, UserFiles.readText(getTokenFile(role)).strip());
  }

  /** Returns {@code token}, the text of the file of the token {@code name}, if it is valid. */
  public String parseToken(String name, String token) {
    if (!token.matches("[\\w.~+/=-]{16,}")) {
      throw new InvalidInputException(
          getTokenFile(name) + " must hold one token of at least 16 letters and digits");
    }
    return token;
  }
}
