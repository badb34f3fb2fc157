package dev.headstart.scorer;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** Derives a model's version from the content of its file. */
public final class Digests {
  private static final int VERSION_BYTES = 6;

  private Digests() {}

  /** Returns the first 12 hexadecimal digits of the SHA-256 digest of {@code file}. */
  public static String computeVersion(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      new DigestInputStream(input, digest).transferTo(OutputStream.nullOutputStream());
      return HexFormat.of().formatHex(digest.digest(), 0, VERSION_BYTES);
    } catch (IOException | NoSuchAlgorithmException e) {
      throw new IllegalArgumentException("cannot read " + file + ": " + e, e);
    }
  }
}
