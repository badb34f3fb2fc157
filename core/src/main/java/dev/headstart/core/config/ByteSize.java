package dev.headstart.core.config;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;

/** A size in bytes, written as {@code 512KiB}, {@code 16MiB} or {@code 2GB}. */
public record ByteSize(long bytes) {
  private static final List<String> UNITS = List.of("B", "KiB", "MiB", "GiB", "TiB");

  public static ByteSize ofMebibytes(long count) {
    return new ByteSize(count << 20);
  }

  public static ByteSize ofGibibytes(long count) {
    return new ByteSize(count << 30);
  }

  @Override
  public String toString() {
    double value = (double) bytes;
    int unitIndex = 0;
    for (; value >= 1024 && unitIndex < UNITS.size() - 1; unitIndex++) {
      value /= 1024;
    }
    BigDecimal rounded = BigDecimal.valueOf(value).setScale(1, RoundingMode.HALF_UP);
    return rounded.stripTrailingZeros().toPlainString() + " " + UNITS.get(unitIndex);
  }
}
