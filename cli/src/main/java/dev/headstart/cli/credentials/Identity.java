package dev.headstart.cli.credentials;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.io.UserFiles;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** An X.509 certificate and its P-256 private key. */
record Identity(X509CertificateHolder certificate, PrivateKey key) {
  private static final Duration VALIDITY = Duration.ofDays(5 * 365);

  /** Apple's clients reject a server certificate that is valid for more than 825 days. */
  private static final Duration SERVER_VALIDITY = Duration.ofDays(2 * 365);

  private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofDays(1);

  /** Creates a self-signed identity, which may sign others only if {@code authority} is set. */
  static Identity createSelfSigned(String subject, boolean authority)
      throws GeneralSecurityException, IOException {
    KeyPair keys = generateKeys();
    return new Identity(
        signCertificate(
            createBuilder(new X500Name(subject), subject, keys, authority, VALIDITY),
            keys.getPrivate()),
        keys.getPrivate());
  }

  static Identity readFiles(Path certificateFile, Path keyFile) throws IOException {
    return new Identity(
        readPem(certificateFile, X509CertificateHolder.class),
        new JcaPEMKeyConverter().getPrivateKey(readPem(keyFile, PrivateKeyInfo.class)));
  }

  /** Issues an identity that is valid for {@code hosts}. */
  Identity issueIdentity(String subject, List<String> hosts)
      throws GeneralSecurityException, IOException {
    KeyPair keys = generateKeys();
    GeneralName[] names =
        hosts.stream()
            .map(
                host ->
                    new GeneralName(
                        IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName,
                        host))
            .toArray(GeneralName[]::new);
    X509v3CertificateBuilder builder =
        createBuilder(certificate.getSubject(), subject, keys, false, SERVER_VALIDITY)
            .addExtension(
                Extension.extendedKeyUsage,
                false,
                new ExtendedKeyUsage(
                    new KeyPurposeId[] {
                      KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth
                    }))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo()));
    return new Identity(signCertificate(builder, key), keys.getPrivate());
  }

  String encodeCertificate() throws IOException {
    return encodePem("CERTIFICATE", certificate.getEncoded());
  }

  String encodeKey() throws IOException {
    return encodePem("PRIVATE KEY", key.getEncoded());
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Name issuer, String subject, KeyPair keys, boolean authority, Duration validity)
      throws GeneralSecurityException, IOException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, new SecureRandom()),
            Date.from(now.minus(CLOCK_SKEW_ALLOWANCE)),
            Date.from(now.plus(validity)),
            new X500Name(subject),
            keys.getPublic())
        .addExtension(Extension.basicConstraints, true, new BasicConstraints(authority))
        .addExtension(
            Extension.keyUsage,
            true,
            new KeyUsage(authority ? KeyUsage.keyCertSign : KeyUsage.digitalSignature))
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static X509CertificateHolder signCertificate(
      X509v3CertificateBuilder builder, PrivateKey signingKey) throws GeneralSecurityException {
    try {
      return builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signingKey));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(
          "cannot sign with a key of type " + signingKey.getAlgorithm(), e);
    }
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static <T> T readPem(Path file, Class<T> type) throws IOException {
    try (PEMParser parser = new PEMParser(new StringReader(UserFiles.readText(file)))) {
      Object content = parser.readObject();
      if (!type.isInstance(content)) {
        throw new InvalidInputException(
            file + " does not hold a PEM-encoded " + type.getSimpleName());
      }
      return type.cast(content);
    }
  }

  private static String encodePem(String label, byte[] der) throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(label, der));
    }
    return text.toString();
  }
}
