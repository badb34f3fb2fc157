package dev.headstart.core.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.io.UserFiles;
import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A PEM certificate chain and the PKCS#8 key that belongs to it. */
@SuppressWarnings("ArrayRecordComponent")
public record KeyPairFiles(PrivateKey key, X509Certificate[] chain) {
  private static final Pattern PRIVATE_KEY =
      Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END PRIVATE KEY-----");

  /** Reads both files, and throws if only one of them has been replaced. */
  public static KeyPairFiles read(Path certificateFile, Path keyFile) {
    Matcher pem = PRIVATE_KEY.matcher(UserFiles.readText(keyFile));
    if (!pem.find()) {
      throw new InvalidInputException(
          keyFile + " must hold an unencrypted PKCS#8 key; convert it with 'openssl pkey'");
    }
    try {
      X509Certificate[] chain = readCertificates(certificateFile);
      String algorithm = chain[0].getPublicKey().getAlgorithm();
      PrivateKey key =
          KeyFactory.getInstance(algorithm)
              .generatePrivate(
                  new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(pem.group(1))));
      Signature signature =
          Signature.getInstance(
              switch (algorithm) {
                case "EC" -> "SHA256withECDSA";
                case "RSA" -> "SHA256withRSA";
                default ->
                    throw new GeneralSecurityException(
                        "the key algorithm is " + algorithm + ", expected RSA or EC");
              });
      signature.initSign(key);
      byte[] proof = signature.sign();
      signature.initVerify(chain[0].getPublicKey());
      if (!signature.verify(proof)) {
        throw new GeneralSecurityException("the key belongs to another certificate");
      }
      return new KeyPairFiles(key, chain);
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new InvalidInputException(
          "invalid certificate or key in "
              + certificateFile
              + " and "
              + keyFile
              + ": "
              + e.getMessage(),
          e);
    }
  }

  /** Returns every certificate of a PEM file, and at least one. */
  public static X509Certificate[] readCertificates(Path certificateFile)
      throws GeneralSecurityException {
    X509Certificate[] chain =
        CertificateFactory.getInstance("X.509")
            .generateCertificates(
                new ByteArrayInputStream(UserFiles.readText(certificateFile).getBytes(UTF_8)))
            .toArray(X509Certificate[]::new);
    if (chain.length == 0) {
      throw new GeneralSecurityException("the file has no certificate");
    }
    return chain;
  }
}
