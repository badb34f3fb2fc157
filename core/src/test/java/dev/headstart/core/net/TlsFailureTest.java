package dev.headstart.core.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.SelfSignedCertificate;
import java.security.cert.X509Certificate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Checks the log lines for the exceptions of real handshakes, which differ between providers. */
@SuppressWarnings("deprecation") // The replacement of SelfSignedCertificate is another artifact.
class TlsFailureTest {
  private static final String HOST = "localhost";
  private static final String REJECTION = "a certificate was rejected";
  private static SelfSignedCertificate own;
  private static SelfSignedCertificate foreign;

  private final EmbeddedChannel client = new EmbeddedChannel();
  private final EmbeddedChannel server = new EmbeddedChannel();

  @BeforeAll
  static void generateCertificates() throws Exception {
    own = new SelfSignedCertificate(HOST);
    foreign = new SelfSignedCertificate("foreign.example");
  }

  @AfterAll
  static void deleteCertificates() {
    own.delete();
    foreign.delete();
  }

  @ParameterizedTest
  @EnumSource(names = {"JDK", "OPENSSL"})
  void bothPeersReportAForeignServerCertificate(SslProvider provider) throws Exception {
    runHandshake(provider, HOST, foreign.cert(), own.cert());
    assertThat(describeFailure(client)).startsWith(REJECTION).contains("PKIX path");
    if (provider == SslProvider.OPENSSL) {
      // The JDK's server cannot decrypt this alert.
      assertThat(describeFailure(server)).startsWith(REJECTION);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"JDK", "OPENSSL"})
  void bothPeersReportAForeignClientCertificate(SslProvider provider) throws Exception {
    runHandshake(provider, HOST, own.cert(), foreign.cert());
    assertThat(describeFailure(client)).startsWith(REJECTION);
    assertThat(describeFailure(server)).startsWith(REJECTION);
  }

  @ParameterizedTest
  @EnumSource(names = {"JDK", "OPENSSL"})
  void clientNamesTheHostThatTheCertificateLacks(SslProvider provider) throws Exception {
    runHandshake(provider, "other.example", own.cert(), own.cert());
    assertThat(describeFailure(client)).startsWith(REJECTION).contains("other.example");
  }

  /** Both peers present {@link #own}. */
  private void runHandshake(
      SslProvider provider,
      String host,
      X509Certificate trustedByClient,
      X509Certificate trustedByServer)
      throws Exception {
    server
        .pipeline()
        .addLast(
            SslContextBuilder.forServer(own.key(), own.cert())
                .sslProvider(provider)
                .protocols("TLSv1.3")
                .trustManager(trustedByServer)
                .clientAuth(ClientAuth.REQUIRE)
                .build()
                .newHandler(server.alloc()));
    client
        .pipeline()
        .addLast(
            SslContextBuilder.forClient()
                .sslProvider(provider)
                .protocols("TLSv1.3")
                .keyManager(own.key(), own.cert())
                .trustManager(trustedByClient)
                .endpointIdentificationAlgorithm("HTTPS")
                .build()
                .newHandler(client.alloc(), host, 1));
    while (!client.outboundMessages().isEmpty()) {
      transferBytes(client, server);
      transferBytes(server, client);
    }
  }

  private static void transferBytes(EmbeddedChannel sender, EmbeddedChannel receiver) {
    while (!sender.outboundMessages().isEmpty()) {
      receiver.pipeline().fireChannelRead(sender.readOutbound()).fireChannelReadComplete();
    }
  }

  private static String describeFailure(EmbeddedChannel channel) {
    return ChannelConnection.describeFailure(
        assertThrows(DecoderException.class, channel::checkException));
  }
}
