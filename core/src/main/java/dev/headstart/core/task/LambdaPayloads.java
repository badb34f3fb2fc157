package dev.headstart.core.task;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.headstart.core.io.CorruptDataException;
import java.util.Base64;

/** Lambda accepts only JSON, so a binary payload travels as a JSON string in Base64. */
public final class LambdaPayloads {
  private LambdaPayloads() {}

  public static byte[] encodePayload(byte[] payload) {
    return ('"' + Base64.getEncoder().encodeToString(payload) + '"').getBytes(US_ASCII);
  }

  /** Throws {@link CorruptDataException} unless {@code json} is such a string. */
  public static byte[] decodePayload(byte[] json) {
    String text = new String(json, US_ASCII).strip();
    if (text.length() < 2 || !text.startsWith("\"") || !text.endsWith("\"")) {
      throw new CorruptDataException("the payload must be a JSON string");
    }
    try {
      return Base64.getDecoder().decode(text.substring(1, text.length() - 1).replace("\\/", "/"));
    } catch (IllegalArgumentException e) {
      throw new CorruptDataException("the payload is not valid Base64", e);
    }
  }
}
