package dev.headstart.scorer.minilm;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32;

/**
 * A linear map from features to a score. It has no intercept, so a text without features scores 0.
 * Immutable. Stored as a header line (version, CRC-32) and one weight per line.
 */
public final class LinearHead {
  private final double[] weights;

  public LinearHead(double[] weights) {
    this.weights = weights.clone();
  }

  /** Parses the output of {@link #formatText}. */
  public static LinearHead parseText(String text) {
    String header = text.lines().findFirst().orElse("");
    List<String> weightLines = text.lines().skip(1).toList();
    String expectedHeader = formatHeader(weightLines);
    if (!header.equals(expectedHeader)) {
      throw new IllegalArgumentException(
          "linear head has header '" + header + "', expected '" + expectedHeader + "'");
    }
    return new LinearHead(weightLines.stream().mapToDouble(Double::parseDouble).toArray());
  }

  public String formatText() {
    List<String> weightLines =
        Arrays.stream(weights).mapToObj(weight -> Float.toString((float) weight)).toList();
    return formatHeader(weightLines) + "\n" + String.join("\n", weightLines) + "\n";
  }

  /** Returns the weighted sum of {@code features}, clamped to [-1, 1]. */
  public float predictScore(float[] features) {
    if (features.length != weights.length) {
      throw new IllegalArgumentException(
          "features has length " + features.length + ", expected " + weights.length);
    }
    double sum = 0;
    for (int index = 0; index < weights.length; index++) {
      sum += weights[index] * features[index];
    }
    return (float) Math.max(-1, Math.min(1, sum));
  }

  private static String formatHeader(List<String> weightLines) {
    CRC32 checksum = new CRC32();
    checksum.update(String.join("\n", weightLines).getBytes(UTF_8));
    return "headstart-linear-head version=1 crc32=%08x".formatted(checksum.getValue());
  }
}
