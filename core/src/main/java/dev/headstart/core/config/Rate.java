package dev.headstart.core.config;

import java.util.Locale;

/** A message rate, written as {@code 40000/s}, {@code 600k/s} or {@code 1.2M/s}. */
public record Rate(double perSecond) {
  @Override
  public String toString() {
    return String.format(Locale.ROOT, "%,.0f/s", perSecond);
  }
}
