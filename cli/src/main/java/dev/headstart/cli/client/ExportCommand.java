package dev.headstart.cli.client;

import static java.util.Objects.requireNonNull;

import dev.headstart.cli.common.ProgressLine;
import dev.headstart.client.HeadstartClient;
import dev.headstart.client.RequestRejectedException;
import dev.headstart.client.ScoreSource;
import dev.headstart.client.ScoredMessage;
import dev.headstart.client.Subscription;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.Units;
import dev.headstart.core.record.MissingRange;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Writes the records of a time range to a file, completely or not at all. */
@Command(
    name = "export",
    description =
        "Writes the scored messages of a time range as JSON Lines, which DuckDB and pandas read. FILE appears only when it is complete.")
public final class ExportCommand implements Callable<Integer> {
  /** Enough for the threads that compress, in total over the shards. */
  private static final int STREAM_COUNT = 3;

  private static final int BAR_WIDTH = 24;
  private static final long MAX_END_WAIT_MS = 3000;

  private record TimeRange(long fromMs, long toMs) {}

  @Option(
      names = "--from",
      required = true,
      paramLabel = "TIME",
      description =
          "The first received_ms, in ISO 8601 with a zone or Unix milliseconds; or earliest, for all that are retained.")
  String from = "";

  @Option(
      names = "--to",
      paramLabel = "TIME",
      description =
          "The end, which is excluded (default: now). The command waits for a time in the future.")
  @Nullable String to;

  @Option(names = "--match", paramLabel = "MATCH", description = "Writes only this match.")
  @Nullable String match;

  @Option(
      names = "--allow-missing",
      description =
          "Writes the remaining records if retention, a recovery or a restore has removed some of the range.")
  boolean allowsMissing;

  @Parameters(
      paramLabel = "FILE",
      description = "Compressed with gzip if it ends in .gz. An existing file is replaced.")
  @Nullable Path file;

  @Mixin ClientOptions clientOptions = new ClientOptions();

  private final ProgressLine progress = new ProgressLine();
  private long recordCount;

  @Override
  public Integer call() throws IOException {
    boolean startsAtEarliest = from.equalsIgnoreCase("earliest");
    long fromMs = startsAtEarliest ? 0 : Units.parseTimeMs("--from", from);
    long toMs = to == null ? System.currentTimeMillis() : Units.parseTimeMs("--to", to);
    if (fromMs < 0 || toMs < fromMs) {
      throw new InvalidInputException(
          "--from (%s) must be between 1970 and --to (%s)"
              .formatted(Instant.ofEpochMilli(fromMs), Instant.ofEpochMilli(toMs)));
    }
    if ("".equals(match)) {
      throw new InvalidInputException("--match must not be empty; omit it to export all matches");
    }
    // Unlike a short number, ISO 8601 cannot be taken for an offset.
    Subscription subscription =
        Subscription.startFrom(
                startsAtEarliest ? "earliest" : Instant.ofEpochMilli(fromMs).toString())
            .withMatch(match)
            .withToMs(toMs);
    try (ExportFile output = new ExportFile(requireNonNull(file));
        ExitAction unused = new ExitAction(output::deleteTemporaryFiles);
        HeadstartClient client = ClientOptions.connectClient(clientOptions.createConfig())) {
      int stripeCount = Math.max(1, STREAM_COUNT / client.fetchEndOffsets().size());
      waitForPassedEnd(client, toMs);
      try (ScoreSource source = client.openParallelConsumer(subscription, stripeCount)) {
        copyRecords(source, output, new TimeRange(fromMs, toMs));
      } finally {
        progress.endLine();
      }
      System.out.printf(
          Locale.ROOT,
          "Wrote %,d records to %s (%,.1f MB).%n",
          recordCount,
          file,
          output.commit() / 1e6);
    } catch (RequestRejectedException e) {
      if (e.getStatus() != 409 && e.getStatus() != 410) {
        throw ClientOptions.createInputError(e);
      }
      throw new IOException(
          "records of the range were removed during the export, so "
              + file
              + " was not written: "
              + e.getMessage(),
          e);
    }
    return 0;
  }

  /**
   * Waits for the scores of a range that has just ended, so that the progress has a known total.
   */
  private static void waitForPassedEnd(HeadstartClient client, long toMs) throws IOException {
    if (toMs <= System.currentTimeMillis()) {
      try (ScoreSource source =
          client.openConsumer(Subscription.startFrom("latest").withToMs(toMs))) {
        while (!source.isFinished() && System.currentTimeMillis() - toMs < MAX_END_WAIT_MS) {
          source.pollMessages();
        }
      }
    }
  }

  private void copyRecords(ScoreSource source, ExportFile output, TimeRange range)
      throws IOException {
    Map<Integer, Long> startOffsets = source.getNextOffsets();
    requireCompleteRange(source, range);
    if (range.toMs > System.currentTimeMillis()) {
      System.err.println(
          "--to is in the future, so the export lasts until "
              + Instant.ofEpochMilli(range.toMs)
              + ".");
    }
    long startMs = System.currentTimeMillis();
    while (!source.isFinished()) {
      List<ScoredMessage> records = source.pollMessages();
      for (ScoredMessage record : records) {
        requireText(record);
        output.addRecord(record);
        recordCount++;
      }
      progress.printIfDue(
          () -> formatProgress(estimateFraction(source, startOffsets, startMs, range.toMs)));
    }
    requireCompleteRange(source, range);
    progress.printText(formatProgress(1));
  }

  /** Goes by the clock while the end offsets are unknown. */
  private static double estimateFraction(
      ScoreSource source, Map<Integer, Long> startOffsets, long startMs, long toMs) {
    boolean hasEnd = !source.getEndOffsets().isEmpty();
    long done =
        hasEnd
            ? countOffsets(startOffsets, source.getNextOffsets())
            : System.currentTimeMillis() - startMs;
    long total = hasEnd ? countOffsets(startOffsets, source.getEndOffsets()) : toMs - startMs;
    return Math.max(0, Math.min(0.99, (double) done / Math.max(1, total)));
  }

  private static long countOffsets(Map<Integer, Long> startOffsets, Map<Integer, Long> endOffsets) {
    return startOffsets.entrySet().stream()
        .mapToLong(
            start -> Math.max(0, endOffsets.getOrDefault(start.getKey(), 0L) - start.getValue()))
        .sum();
  }

  private void requireCompleteRange(ScoreSource source, TimeRange range) {
    List<MissingRange> missing =
        source.getMissingRanges().stream()
            .filter(candidate -> candidate.toMs() > range.fromMs)
            .toList();
    if (!missing.isEmpty() && !allowsMissing) {
      throw createMissingError(
          MissingRange.mergeRanges(missing).stream()
              .map(MissingRange::describeRange)
              .collect(Collectors.joining(". ")));
    }
  }

  private void requireText(ScoredMessage record) {
    if (record.lost() && !allowsMissing) {
      throw createMissingError(
          "A recovery has lost the text at offset %d of shard %d"
              .formatted(record.offset(), record.shard()));
    }
  }

  private InvalidInputException createMissingError(String cause) {
    return new InvalidInputException(
        "the range is incomplete, so %s was not written. %s. Choose another range, or add --allow-missing to export what remains."
            .formatted(file, cause));
  }

  private String formatProgress(double fraction) {
    int filledWidth = (int) (fraction * BAR_WIDTH);
    return String.format(
        Locale.ROOT,
        "[%s%s] %d%%, %,d records, %,.0f/s",
        "#".repeat(filledWidth),
        "-".repeat(BAR_WIDTH - filledWidth),
        (int) (100 * fraction),
        recordCount,
        progress.computeRate(recordCount));
  }
}
