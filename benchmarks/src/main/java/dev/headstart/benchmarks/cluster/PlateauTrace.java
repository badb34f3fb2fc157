package dev.headstart.benchmarks.cluster;

import dev.headstart.workload.trace.MessageLine;
import dev.headstart.workload.trace.TraceWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A trace of three matches that ramps up to one rate and holds it, with 80% on one key. */
public final class PlateauTrace {
  public static final int DURATION_MS = 25_000;
  public static final double HOT_SHARE = 0.8;

  private static final int RAMP_MS = 5000;
  private static final int LINE_INTERVAL_MS = 2;
  private static final int PLAYER_COUNT = 22;

  private static final int ZIPF_MATCH_COUNT = 1000;
  private static final int ZIPF_PLAYER_COUNT = 27;

  /** The smallest matches have a line in one of this many intervals. */
  private static final int MAX_LINE_PERIOD = 50;

  private PlateauTrace() {}

  /** Returns the messages per second at {@code timeMs}, on the way to {@code plateauRate}. */
  public static double getRate(double plateauRate, int timeMs) {
    return plateauRate * Math.min(1, (timeMs + 1.0) / RAMP_MS);
  }

  public static void writeTrace(Path file, double ratePerSecond, long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    String hotPlayer = drawPlayer(random);
    try (TraceWriter writer = TraceWriter.create(file)) {
      for (int timeMs = 0; timeMs < DURATION_MS; timeMs += LINE_INTERVAL_MS) {
        double count = getRate(ratePerSecond, timeMs) * LINE_INTERVAL_MS / 1000;
        writer.writeLine(new MessageLine(timeMs, "m1", hotPlayer, "", HOT_SHARE * count));
        writer.writeLine(new MessageLine(timeMs, "m2", drawPlayer(random), "", 0.1 * count));
        writer.writeLine(new MessageLine(timeMs, "m3", drawPlayer(random), "", 0.1 * count));
      }
    }
  }

  /**
   * Like {@link #writeTrace}, with 1,000 matches whose rates are inversely proportional to rank.
   */
  static void writeZipfTrace(Path file, double ratePerSecond, long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    double weightSum =
        IntStream.rangeClosed(1, ZIPF_MATCH_COUNT).mapToDouble(rank -> 1.0 / rank).sum();
    try (TraceWriter writer = TraceWriter.create(file)) {
      for (int timeMs = 0; timeMs < DURATION_MS; timeMs += LINE_INTERVAL_MS) {
        double countPerMs = getRate(ratePerSecond, timeMs) / 1000;
        for (int rank = 1; rank <= ZIPF_MATCH_COUNT; rank++) {
          int intervalMs = LINE_INTERVAL_MS * Math.min(rank, MAX_LINE_PERIOD);
          if ((timeMs + LINE_INTERVAL_MS * rank) % intervalMs == 0) {
            String player = "p" + random.nextInt(1, ZIPF_PLAYER_COUNT + 1);
            writer.writeLine(
                new MessageLine(
                    timeMs, "m" + rank, player, "", countPerMs * intervalMs / rank / weightSum));
          }
        }
      }
    }
  }

  private static String drawPlayer(SplittableRandom random) {
    return "p" + random.nextInt(1, PLAYER_COUNT + 1);
  }
}
