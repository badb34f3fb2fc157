package dev.headstart.core.net;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.SecurityConfig;
import dev.headstart.core.io.UserFiles;
import dev.headstart.core.security.Credentials;
import dev.headstart.core.security.KeyPairFiles;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;

/** Mutual TLS for the internal protocol. */
final class InternalTls {
  private InternalTls() {}

  /** Returns the current result of {@code factory}, if {@code security} has credentials. */
  static Optional<Supplier<SslContext>> watchContext(
      SecurityConfig security,
      Function<Credentials, Path> certificateFile,
      Function<Credentials, SslContext> factory) {
    return security
        .getCredentials()
        .map(
            files ->
                files.watchCertificate(
                    "certificates of the internal protocol", certificateFile, factory));
  }

  static SslContext createServerContext(Credentials credentials) {
    KeyPairFiles pair =
        KeyPairFiles.read(credentials.getBrokerCertificate(), credentials.getBrokerKey());
    return buildContext(
        credentials,
        () ->
            SslContextBuilder.forServer(pair.key(), pair.chain())
                .trustManager(
                    new SequenceInputStream(
                        openFile(credentials.getAuthorityCertificate()),
                        openFile(credentials.getAgentCertificate())))
                .clientAuth(ClientAuth.REQUIRE));
  }

  /** Returns the client context of a broker. */
  static SslContext createBrokerContext(Credentials files) {
    return createClientContext(
        files,
        files.getBrokerCertificate(),
        files.getBrokerKey(),
        SslContext.defaultClientProvider());
  }

  /** Returns the client context of an agent or a worker, whose blocking sockets need the JDK's. */
  static SslContext createAgentContext(Credentials files) {
    return createClientContext(
        files, files.getAgentCertificate(), files.getAgentKey(), SslProvider.JDK);
  }

  private static SslContext createClientContext(
      Credentials credentials, Path certificate, Path key, SslProvider provider) {
    KeyPairFiles pair = KeyPairFiles.read(certificate, key);
    return buildContext(
        credentials,
        () ->
            SslContextBuilder.forClient()
                .sslProvider(provider)
                .keyManager(pair.key(), pair.chain())
                .trustManager(openFile(credentials.getAuthorityCertificate()))
                .endpointIdentificationAlgorithm("HTTPS"));
  }

  /**
   * Returns whether the peer has a broker's rights, as every peer does without TLS. The agent
   * certificate is a trust anchor too, so the subject proves nothing: the verified chain must be
   * one certificate that the authority issued.
   */
  static boolean isBrokerPeer(Channel channel) {
    SslHandler handler = channel.pipeline().get(SslHandler.class);
    if (handler == null) {
      return true;
    }
    try {
      Certificate[] chain = handler.engine().getSession().getPeerCertificates();
      return chain.length == 1
          && chain[0] instanceof X509Certificate certificate
          && certificate.getIssuerX500Principal().getName().equals(Credentials.AUTHORITY_SUBJECT);
    } catch (SSLPeerUnverifiedException e) {
      return false;
    }
  }

  private static SslContext buildContext(
      Credentials credentials, Supplier<SslContextBuilder> builder) {
    try {
      return builder.get().protocols("TLSv1.3").build();
    } catch (SSLException | IllegalArgumentException e) {
      throw new InvalidInputException(
          "invalid certificate or key in " + credentials.directory() + ": " + e.getMessage(), e);
    }
  }

  private static InputStream openFile(Path file) {
    return new ByteArrayInputStream(UserFiles.readBytes(file));
  }
}
