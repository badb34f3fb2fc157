package dev.headstart.cli.credentials;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.core.config.SecurityConfig;
import dev.headstart.core.io.ResourceStack;
import dev.headstart.core.net.Connection;
import dev.headstart.core.net.Dialer;
import dev.headstart.core.net.MessageHandlers;
import dev.headstart.core.net.MessageType;
import dev.headstart.core.net.Reconnector;
import dev.headstart.core.net.SocketDialer;
import dev.headstart.core.net.Transport;
import dev.headstart.core.security.Credentials;
import dev.headstart.core.security.KeyPairFiles;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsGeneratorTest {
  private static final String HOST = "127.0.0.1";
  private static final MessageType BROKER_ONLY = MessageType.fromBroker(1, "append");
  private static final MessageType ANY_NODE = MessageType.fromAnyNode(2, "report");

  @TempDir Path directory;
  @AutoClose final ResourceStack resources = new ResourceStack();
  private CredentialsGenerator generator;
  private int port;

  @BeforeEach
  void startServer() throws Exception {
    generator = new CredentialsGenerator(directory);
    generator.generateCredentials(List.of(HOST));
    listenAsBroker();
  }

  private void listenAsBroker() {
    MessageHandlers handlers = new MessageHandlers();
    for (MessageType type : List.of(BROKER_ONLY, ANY_NODE)) {
      handlers.onRequest(type, (peer, payload) -> CompletableFuture.completedFuture(payload));
    }
    port =
        resources
            .add(Transport.createForBroker(getSecurity("broker"), 1))
            .listen(HOST, 0, handlers)
            .getPort();
  }

  @Test
  void checkRejectsAnExpiredCertificateAndAnotherAuthoritys(@TempDir Path other) throws Exception {
    Credentials files = new Credentials(directory.resolve("broker"));
    Path certificate = files.getBrokerCertificate();
    files.checkCertificate(certificate, Instant.now());
    assertThatThrownBy(
            () -> files.checkCertificate(certificate, Instant.now().plus(Duration.ofDays(36_500))))
        .hasMessageContaining("NotAfter")
        .hasMessageNotContaining("not signed by");

    new CredentialsGenerator(other).generateCredentials(List.of(HOST));
    Files.write(certificate, Files.readAllBytes(other.resolve("broker/broker.pem")));
    assertThatThrownBy(() -> files.checkCertificate(certificate, Instant.now()))
        .hasMessageContaining("not signed by")
        .hasMessageNotContaining("expired");
  }

  @Test
  void namesAnUnsupportedKeyAlgorithm() throws Exception {
    KeyPair pair = KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
    X500Name name = new X500Name("CN=localhost");
    X509CertificateHolder certificate =
        new JcaX509v3CertificateBuilder(
                name,
                BigInteger.ONE,
                Date.from(Instant.EPOCH),
                Date.from(Instant.now()),
                name,
                pair.getPublic())
            .build(new JcaContentSignerBuilder("Ed25519").build(pair.getPrivate()));
    Identity identity = new Identity(certificate, pair.getPrivate());
    Path certificateFile =
        Files.writeString(directory.resolve("https.pem"), identity.encodeCertificate());
    Path keyFile = Files.writeString(directory.resolve("https.key"), identity.encodeKey());

    assertThatThrownBy(() -> KeyPairFiles.read(certificateFile, keyFile))
        .hasMessageContaining("expected RSA or EC");
  }

  @Test
  void limitsAgentToAgentMessages() {
    assertThat(sendRequest(Transport.createForAgent(getSecurity("agent")), ANY_NODE))
        .containsExactly(7);
    assertThatThrownBy(
            () -> sendRequest(Transport.createForAgent(getSecurity("agent")), BROKER_ONLY))
        .hasMessageContaining("requires a broker certificate");
  }

  @Test
  void workerConnectsOnlyToTheHostInTheCertificate() throws Exception {
    Dialer dialer = resources.add(new SocketDialer(getSecurity("agent")));
    CompletableFuture<Connection> mismatched = new CompletableFuture<>();
    CompletableFuture<Connection> matched = new CompletableFuture<>();
    Reconnector.start(
        dialer,
        "localhost",
        port,
        new MessageHandlers(),
        opened -> CompletableFuture.completedFuture(mismatched.complete(opened)));
    Reconnector.start(
        dialer,
        HOST,
        port,
        new MessageHandlers(),
        opened -> CompletableFuture.completedFuture(matched.complete(opened)));

    assertThat(
            matched
                .get(1, TimeUnit.MINUTES)
                .request(ANY_NODE, new byte[] {7}, Duration.ofMinutes(1))
                .join())
        .containsExactly(7);
    assertThatThrownBy(() -> mismatched.get(1, TimeUnit.SECONDS))
        .isInstanceOf(TimeoutException.class);
  }

  @Test
  void rejectsNodeWithoutCredentials() {
    assertThatThrownBy(
            () -> sendRequest(Transport.createForAgent(SecurityConfig.DEFAULTS), ANY_NODE))
        .hasCauseInstanceOf(IOException.class);
  }

  @Test
  void rejectsBrokerCertificateSignedByAgentKey() throws Exception {
    Credentials agent = generator.getCredentials("agent");
    Identity identity =
        Identity.readFiles(agent.getAgentCertificate(), agent.getAgentKey())
            .issueIdentity(Credentials.BROKER_SUBJECT, List.of(HOST));
    Files.writeString(agent.getAgentCertificate(), identity.encodeCertificate());
    Files.writeString(agent.getAgentKey(), identity.encodeKey());
    assertThatThrownBy(
            () -> sendRequest(Transport.createForAgent(getSecurity("agent")), BROKER_ONLY))
        .hasCauseInstanceOf(IOException.class);
  }

  @Test
  void rejectsAnExpiredAgentCertificate() throws Exception {
    Credentials agent = generator.getCredentials("agent");
    Identity identity = Identity.readFiles(agent.getAgentCertificate(), agent.getAgentKey());
    X509CertificateHolder original = identity.certificate();
    X509CertificateHolder expired =
        new X509v3CertificateBuilder(
                original.getIssuer(),
                original.getSerialNumber(),
                original.getNotBefore(),
                Date.from(Instant.now().minusSeconds(60)),
                original.getSubject(),
                original.getSubjectPublicKeyInfo())
            .build(new JcaContentSignerBuilder("SHA256withECDSA").build(identity.key()));
    for (String role : List.of("agent", "broker")) {
      Files.writeString(
          generator.getCredentials(role).getAgentCertificate(),
          new Identity(expired, identity.key()).encodeCertificate());
    }
    listenAsBroker();

    assertThatThrownBy(() -> sendRequest(Transport.createForAgent(getSecurity("agent")), ANY_NODE))
        .hasCauseInstanceOf(IOException.class);
  }

  @Test
  void reissuesBrokerCertificateThatRunningBrokersAccept() throws Exception {
    Credentials broker = generator.getCredentials("broker");
    String adminToken = broker.readToken("admin");
    generator.generateCredentials(List.of(HOST, "broker-3.example"));
    assertThat(sendRequest(Transport.createForBroker(getSecurity("broker"), 1), BROKER_ONLY))
        .containsExactly(7);
    assertThat(broker.readToken("admin"))
        .isEqualTo(adminToken)
        .isNotEqualTo(broker.readToken("produce"));
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(broker.getBrokerKey())))
        .isEqualTo("rw-------");
  }

  private SecurityConfig getSecurity(String role) {
    return new SecurityConfig(Optional.of(directory.resolve(role)), false);
  }

  private byte[] sendRequest(Transport transport, MessageType type) {
    return resources
        .add(transport)
        .connect(HOST, port, new MessageHandlers())
        .thenCompose(connection -> connection.request(type, new byte[] {7}, Duration.ofMinutes(1)))
        .join();
  }
}
