package dev.headstart.cli.client;

import picocli.CommandLine.Option;

/** The {@code --compress} flag; {@code ClientConfig} explains why it is off by default. */
final class CompressionOption {
  @Option(
      names = "--compress",
      description =
          "Compresses batches and scores, which saves network bytes and costs CPU here and on the brokers. For slow links.")
  boolean enabled;
}
