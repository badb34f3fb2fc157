package dev.headstart.cli.simulation;

import dev.headstart.core.InvalidInputException;
import picocli.CommandLine.Option;

/** The {@code --threads} option. */
final class ThreadOptions {
  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Simulations to run at once (default: the processor count, at most 8).")
  int threadCount = Math.min(8, Runtime.getRuntime().availableProcessors());

  int getThreadCount() {
    if (threadCount < 1) {
      throw new InvalidInputException("--threads must be at least 1, found " + threadCount);
    }
    return threadCount;
  }
}
