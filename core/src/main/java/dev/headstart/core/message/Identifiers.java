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
    int end = identifier.getOffset() + identifier.getLength();
    for (int index = identifier.getOffset(); index < end; index++) {
      if ((identifier.getBytes()[index] & 0xFF) >= FIRST_COMBINING_LEAD_BYTE) {
        Utf8Slice normalized = Utf8Slice.of(normalize(identifier.toString()));
        identifier.set(normalized.getBytes(), 0, normalized.getLength());
        return;
      }
    }
  }
}
