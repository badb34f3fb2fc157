package dev.headstart.core.message;

import java.text.Normalizer;

/** Gives each match and player one spelling, Unicode's NFC, wherever it enters the system. */
public final class Identifiers {
  /** The first UTF-8 byte of U+0300. Text whose code points are all lower is in NFC. */
  private static final int FIRST_COMBINING_LEAD_BYTE = 0xCC;

  private Identifiers() {}

  public static String normalize(String identifier) {
    return Normalizer.normalize(identifier, Normalizer.Form.NFC);
  }

  /** Points {@code identifier} at its NFC. Composed Latin text costs no allocation. */
  public static void normalize(Utf8Slice identifier) {
    if (identifier.isPresent()) {
      Utf8Slice normalized = toNormalized(identifier);
      identifier.set(normalized.getBytes(), normalized.getOffset(), normalized.getLength());
    }
  }

  /** Returns the NFC of {@code identifier}, which may be the same instance. */
  public static Utf8Slice toNormalized(Utf8Slice identifier) {
    int end = identifier.getOffset() + identifier.getLength();
    for (int index = identifier.getOffset(); index < end; index++) {
      if ((identifier.getBytes()[index] & 0xFF) >= FIRST_COMBINING_LEAD_BYTE) {
        return Utf8Slice.of(normalize(identifier.toString()));
      }
    }
    return identifier;
  }
}
