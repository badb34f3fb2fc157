package dev.headstart.core.security;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.io.UserFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidator;
import java.security.cert.CertPathValidatorException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateFactory;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.Date;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The files of a credentials directory: PEM certificates, PKCS#8 keys and bearer tokens.
 *
 * <p>The certificate authority signs broker certificates only. The agent certificate is self-signed
 * and trusted only on the internal port, so a worker machine cannot act as a broker.
 */
public record Credentials(Path directory) {
  /** The subject of every broker certificate. */
  public static final String BROKER_SUBJECT = "CN=headstart-broker";

  /** Starts the line of a broker's token file that names the token's tenant. */
  public static final String TENANT_LINE_START = "tenant=";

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
    return selectHttpsCertificate().equals(getBrokerCertificate())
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

  /**
   * Like {@link #watchFiles}, but ignores a change after which peers would reject the certificate
   * in {@code certificateFile}. At the start there is no other to keep.
   */
  public <T> Supplier<T> watchCertificate(
      String name, Function<Credentials, Path> certificateFile, Function<Credentials, T> loader) {
    AtomicBoolean isLoaded = new AtomicBoolean();
    return watchFiles(
        name,
        files -> {
          if (isLoaded.getAndSet(true)) {
            checkCertificate(certificateFile.apply(files), Instant.now());
          }
          return loader.apply(files);
        });
  }

  /** Throws if {@code file} is not valid at {@code time}, or is a broker's of another authority. */
  public void checkCertificate(Path file, Instant time) {
    try {
      X509Certificate certificate = KeyPairFiles.readCertificates(file)[0];
      certificate.checkValidity(Date.from(time));
      if (file.equals(getBrokerCertificate())) {
        PKIXParameters parameters =
            new PKIXParameters(
                Arrays.stream(KeyPairFiles.readCertificates(getAuthorityCertificate()))
                    .map(authority -> new TrustAnchor(authority, null))
                    .collect(Collectors.toSet()));
        parameters.setRevocationEnabled(false);
        parameters.setDate(Date.from(time));
        CertPathValidator.getInstance("PKIX")
            .validate(
                CertificateFactory.getInstance("X.509").generateCertPath(List.of(certificate)),
                parameters);
      }
    } catch (CertificateExpiredException | CertificateNotYetValidException e) {
      throw new InvalidInputException(
          "%s is expired or not yet valid: %s".formatted(file, e.getMessage()), e);
    } catch (CertPathValidatorException e) {
      throw new InvalidInputException(
          "%s is not signed by %s: %s".formatted(file, getAuthorityCertificate(), e.getMessage()),
          e);
    } catch (GeneralSecurityException e) {
      throw new InvalidInputException("cannot check %s: %s".formatted(file, e.getMessage()), e);
    }
  }

  /** Returns the certificate of {@link #readHttpsKeyPair}. */
  public Path selectHttpsCertificate() {
    return Files.notExists(getHttpsCertificate()) ? getBrokerCertificate() : getHttpsCertificate();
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
