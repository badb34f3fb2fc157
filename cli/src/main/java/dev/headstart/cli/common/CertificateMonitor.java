package dev.headstart.cli.common;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.security.Credentials;
import dev.headstart.core.security.KeyPairFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs a node's certificates that are invalid or expire soon, at its start and every hour. */
final class CertificateMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(CertificateMonitor.class);
  private static final Duration WARNING_PERIOD = Duration.ofDays(30);

  private CertificateMonitor() {}

  static void start(Credentials credentials) {
    CompletableFuture.delayedExecutor(1, TimeUnit.HOURS).execute(() -> start(credentials));
    listProblems(credentials, Instant.now()).forEach(LOG::warn);
  }

  static List<String> listProblems(Credentials credentials, Instant now) {
    return Stream.of(
            credentials.getAuthorityCertificate(),
            credentials.getBrokerCertificate(),
            credentials.getHttpsCertificate(),
            credentials.getAgentCertificate())
        .filter(Files::exists)
        .flatMap(
            file ->
                findProblems(file, now).map(problem -> "The certificate " + file + " " + problem))
        .toList();
  }

  private static Stream<String> findProblems(Path file, Instant now) {
    try {
      return Stream.of(KeyPairFiles.readCertificates(file))
          .flatMap(
              certificate ->
                  findProblem(certificate, now).stream()
                      .map(
                          problem -> "(" + certificate.getSubjectX500Principal() + ") " + problem));
    } catch (InvalidInputException | GeneralSecurityException e) {
      return Stream.of("cannot be read: " + e);
    }
  }

  private static Optional<String> findProblem(X509Certificate certificate, Instant now) {
    Instant start = certificate.getNotBefore().toInstant();
    Instant end = certificate.getNotAfter().toInstant();
    if (now.isBefore(start)) {
      return Optional.of("is not valid before " + start + "; check this machine's clock");
    } else if (now.isAfter(end)) {
      return Optional.of(
          "has expired at " + end + ", so new connections fail; renew it (docs/security.md)");
    } else if (now.plus(WARNING_PERIOD).isAfter(end)) {
      return Optional.of("expires at " + end + "; renew it (docs/security.md)");
    }
    return Optional.empty();
  }
}
