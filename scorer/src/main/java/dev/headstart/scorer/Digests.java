package dev.headstart.scorer;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** Derives a model's version from the content of its file. */
public final class Digests {
  private static final int VERSION_BYTES = 6;

  private Digests() {}

  /** Returns the first 12 hexadecimal digits of the SHA-256 of the concatenated {@code files}. */
  public static String computeVersion(Path... files) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      for (Path file : files) {
        Files.copy(file, new DigestOutputStream(OutputStream.nullOutputStream(), digest));
      }
      return HexFormat.of().formatHex(digest.digest(), 0, VERSION_BYTES);
    } catch (IOException | NoSuchAlgorithmException e) {
      throw new IllegalArgumentException("cannot read " + files[0] + ": " + e, e);
    }
  }
}
