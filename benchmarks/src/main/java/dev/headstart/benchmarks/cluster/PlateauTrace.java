package dev.headstart.benchmarks.cluster;

import dev.headstart.workload.trace.MessageLine;
import dev.headstart.workload.trace.TraceWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;

/** A trace of three matches that ramps up to one rate and holds it, with 80% on one key. */
final class PlateauTrace {
  private static final int RAMP_MS = 5000;
  private static final int PLATEAU_MS = 20_000;
  private static final int LINE_INTERVAL_MS = 2;
  private static final int PLAYER_COUNT = 22;

  private PlateauTrace() {}

  static void writeTrace(Path file, double ratePerSecond, long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    String hotPlayer = drawPlayer(random);
    try (TraceWriter writer = TraceWriter.create(file)) {
      for (int timeMs = 0; timeMs < RAMP_MS + PLATEAU_MS; timeMs += LINE_INTERVAL_MS) {
        double count =
            ratePerSecond * Math.min(1, (timeMs + 1.0) / RAMP_MS) * LINE_INTERVAL_MS / 1000;
        writer.writeLine(new MessageLine(timeMs, "m1", hotPlayer, "", 0.8 * count));
        writer.writeLine(new MessageLine(timeMs, "m2", drawPlayer(random), "", 0.1 * count));
        writer.writeLine(new MessageLine(timeMs, "m3", drawPlayer(random), "", 0.1 * count));
      }
    }
  }

  private static String drawPlayer(SplittableRandom random) {
    return "p" + random.nextInt(1, PLAYER_COUNT + 1);
  }
}
