package dev.headstart.simulator.policy;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/** A policy's parameter, and the values that tuning tries, in ascending order. */
public record Parameter(String name, List<Double> candidates) {
  static Parameter ofValues(String name, double... candidates) {
    return new Parameter(name, Arrays.stream(candidates).distinct().sorted().boxed().toList());
  }

  static Parameter ofRange(String name, double minimum, double maximum, double step) {
    return ofValues(
        name,
        LongStream.rangeClosed(0, Math.round((maximum - minimum) / step))
            .mapToDouble(index -> Math.rint((minimum + index * step) * 1000) / 1000)
            .toArray());
  }

  public static String formatValue(double value) {
    return BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
  }
}
