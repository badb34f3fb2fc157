package dev.headstart.cli.common;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.Supplier;
import picocli.CommandLine;

/**
 * Shows progress on standard error: in place on a terminal, and otherwise in a line every few
 * seconds. Not thread-safe.
 */
public final class ProgressLine {
  private static final long TERMINAL_INTERVAL_NS = MILLISECONDS.toNanos(200);
  private static final long LOG_INTERVAL_NS = SECONDS.toNanos(2);

  private final boolean isTerminal = CommandLine.Help.Ansi.AUTO.enabled();
  private final long startNs = System.nanoTime();
  private long printedAtNs = startNs;
  private boolean isLineOpen;

  /** Returns {@code amount} per second since this object was created. */
  public double computeRate(long amount) {
    return amount / Math.max(1e-3, (System.nanoTime() - startNs) / 1e9);
  }

  public void printIfDue(Supplier<String> text) {
    if (System.nanoTime() - printedAtNs >= (isTerminal ? TERMINAL_INTERVAL_NS : LOG_INTERVAL_NS)) {
      printText(text.get());
    }
  }

  public void printText(String text) {
    printedAtNs = System.nanoTime();
    isLineOpen = isTerminal;
    System.err.print(isTerminal ? "\r" + text + "\033[K" : text + System.lineSeparator());
  }

  /** Moves a terminal's cursor to a new line. */
  public void endLine() {
    System.err.print(isLineOpen ? System.lineSeparator() : "");
    isLineOpen = false;
  }
}
