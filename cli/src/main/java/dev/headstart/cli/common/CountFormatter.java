package dev.headstart.cli.common;

/** Formats counts for the output of commands. */
public final class CountFormatter {
  private CountFormatter() {}

  /** Returns {@code count} and {@code singularNoun}, with an "s" unless {@code count} is 1. */
  public static String formatCount(long count, String singularNoun) {
    return count + " " + singularNoun + (count == 1 ? "" : "s");
  }
}
