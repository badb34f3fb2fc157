package dev.headstart.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.security.cert.CertPathValidatorException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;

class FailoverTest {
  @Test
  void namesAnExpiredCertificate() {
    CertificateException cause =
        new CertificateException(
            "PKIX path validation failed",
            new CertPathValidatorException(
                "validity check failed", new CertificateExpiredException("NotAfter: 2020")));
    assertThat(describeRejection(cause))
        .isEqualTo("the broker's certificate is outside its validity period (NotAfter: 2020)");
  }

  @Test
  void namesAHostThatTheCertificateLacks() {
    CertificateException cause =
        new CertificateException("No subject alternative DNS name matching localhost found.");
    assertThat(describeRejection(cause))
        .startsWith("the broker's certificate does not name the host localhost");
  }

  @Test
  void namesAnUnknownAuthority() {
    assertThat(describeRejection(new CertificateException("PKIX path building failed")))
        .startsWith("the broker's certificate is not trusted");
  }

  private static String describeRejection(CertificateException cause) {
    SSLHandshakeException failure = new SSLHandshakeException(cause.getMessage());
    failure.initCause(cause);
    return Failover.describeFailure(URI.create("https://localhost:7400"), failure);
  }
}
