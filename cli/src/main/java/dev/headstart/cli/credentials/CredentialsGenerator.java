package dev.headstart.cli.credentials;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.io.UserFiles;
import dev.headstart.core.security.Credentials;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes one credentials directory for each role: authority, broker, agent, produce, consume and
 * admin. Each holds only what that role needs, readable by its owner alone.
 */
public final class CredentialsGenerator {
  private static final List<String> CLIENT_ROLES = List.of("produce", "consume", "admin");
  private static final int TOKEN_BYTES = 32;

  private final Path outputDirectory;

  public CredentialsGenerator(Path outputDirectory) {
    this.outputDirectory = outputDirectory;
  }

  public Credentials getCredentials(String role) {
    return new Credentials(outputDirectory.resolve(role));
  }

  public boolean hasAuthority() {
    return Files.exists(getAuthorityKey());
  }

  /** Returns the hosts of the present broker certificate, if there is one. */
  public List<String> readBrokerHosts() throws GeneralSecurityException {
    Path file = getCredentials("broker").getBrokerCertificate();
    if (Files.notExists(file)) {
      return List.of();
    }
    return Stream.ofNullable(readCertificate(file).getSubjectAlternativeNames())
        .flatMap(Collection::stream)
        .map(name -> String.valueOf(name.get(1)))
        .toList();
  }

  /** Returns the authority's expiry, if it precedes that of the broker certificate. */
  Optional<Instant> findEarlierAuthorityExpiry() throws GeneralSecurityException {
    Path authorityFile = getCredentials("authority").getAuthorityCertificate();
    Instant brokerExpiry =
        readCertificate(getCredentials("broker").getBrokerCertificate()).getNotAfter().toInstant();
    return Optional.of(readCertificate(authorityFile).getNotAfter().toInstant())
        .filter(brokerExpiry::isAfter);
  }

  /**
   * Issues a broker certificate for {@code brokerHosts}. Everything else is generated only on the
   * first call, so running nodes and clients keep working when a broker is added.
   */
  public void generateCredentials(List<String> brokerHosts)
      throws GeneralSecurityException, IOException {
    if (!hasAuthority()) {
      generateAuthorityAndTokens();
    }
    Identity authority =
        Identity.readFiles(
            getCredentials("authority").getAuthorityCertificate(), getAuthorityKey());
    Identity broker = authority.issueIdentity(Credentials.BROKER_SUBJECT, brokerHosts);
    writePrivateFile(getCredentials("broker").getBrokerKey(), broker.encodeKey());
    writePrivateFile(getCredentials("broker").getBrokerCertificate(), broker.encodeCertificate());
  }

  /**
   * Adds the token {@code role-name} to the broker directory, and writes a client directory of that
   * name.
   *
   * @param matches those that a series token may read
   * @param tenant the tenant to which the token is confined, or null
   */
  public Path addToken(String role, String name, @Nullable String tenant, List<String> matches)
      throws IOException {
    Credentials broker = getCredentials("broker");
    String authority = UserFiles.readText(broker.getAuthorityCertificate());
    Path brokerFile = broker.getTokenFile(role + "-" + name);
    if (!Files.notExists(brokerFile)) {
      throw new InvalidInputException(
          brokerFile + " exists; choose another --name, or delete the file to revoke that token");
    }
    String token = generateToken();
    Credentials client = getCredentials(role + "-" + name);
    writePrivateFile(client.getAuthorityCertificate(), authority);
    writePrivateFile(client.getTokenFile(role), token);
    writePrivateFile(
        brokerFile,
        token
            + (tenant == null ? "" : Credentials.TENANT_LINE_START + tenant + "\n")
            + matches.stream().map(match -> match + "\n").collect(Collectors.joining()));
    return brokerFile;
  }

  private static X509Certificate readCertificate(Path file) throws GeneralSecurityException {
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(UserFiles.readBytes(file)));
  }

  private static String generateToken() {
    byte[] secret = new byte[TOKEN_BYTES];
    new SecureRandom().nextBytes(secret);
    return HexFormat.of().formatHex(secret) + "\n";
  }

  private void generateAuthorityAndTokens() throws GeneralSecurityException, IOException {
    Credentials broker = getCredentials("broker");
    List<String> roles = List.of("authority", "broker", "agent", "produce", "consume", "admin");
    for (String role : roles) {
      if (Files.exists(getCredentials(role).directory())) {
        throw new InvalidInputException(
            getCredentials(role).directory()
                + " exists but "
                + getAuthorityKey()
                + " does not; restore that file or choose an empty --output");
      }
    }
    Identity authority = Identity.createSelfSigned(Credentials.AUTHORITY_SUBJECT, true);
    for (String role : roles) {
      writePrivateFile(
          getCredentials(role).getAuthorityCertificate(), authority.encodeCertificate());
    }
    Identity agent = Identity.createSelfSigned("CN=headstart-agent", false);
    writePrivateFile(broker.getAgentCertificate(), agent.encodeCertificate());
    writePrivateFile(getCredentials("agent").getAgentCertificate(), agent.encodeCertificate());
    writePrivateFile(getCredentials("agent").getAgentKey(), agent.encodeKey());
    for (String role : CLIENT_ROLES) {
      String token = generateToken();
      writePrivateFile(broker.getTokenFile(role), token);
      writePrivateFile(getCredentials(role).getTokenFile(role), token);
    }
    writePrivateFile(getAuthorityKey(), authority.encodeKey());
  }

  private Path getAuthorityKey() {
    return getCredentials("authority").directory().resolve("ca.key");
  }

  private static void writePrivateFile(Path file, String content) throws IOException {
    Path directory = Objects.requireNonNull(file.getParent());
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    // A temporary file is created with owner-only permissions.
    Path temporary = Files.writeString(Files.createTempFile(directory, null, null), content);
    Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
