package dev.headstart.workload.heldout;

import static dev.headstart.workload.heldout.HeldOutNight.BASELINE_RATE;
import static dev.headstart.workload.heldout.HeldOutNight.CEILING_RATE;
import static dev.headstart.workload.heldout.HeldOutNight.DURATION_S;
import static dev.headstart.workload.heldout.HeldOutNight.MATCH_COUNT;
import static dev.headstart.workload.heldout.HeldOutNight.PLAYER_COUNT;

import dev.headstart.workload.trace.EventLine;
import dev.headstart.workload.trace.LineSource;
import dev.headstart.workload.trace.MessageLine;
import dev.headstart.workload.trace.TraceLine;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Streams a {@link HeldOutNight} as 100 weighted lines per second and match. Not thread-safe. */
final class HeldOutLines implements LineSource {
  private static final int STEP_MS = 10;
  private static final double[] BASELINE_SHARES = {0.45, 0.33, 0.22};
  private static final double NOISE_DEVIATION = 0.03;
  private static final double NOISE_RETENTION_PER_STEP = 0.999;
  private static final double REACTION_SHARE = 0.7;
  private static final List<String> SYLLABLES =
      List.of("ka", "ro", "mi", "dan", "vel", "su", "bra", "to", "len", "ko", "zi", "mar", "gu");

  private final List<Surge> surges;
  private final List<Trend> trends;
  private final ArrayDeque<EventLine> events;
  private final BackgroundTexts background;
  private final SplittableRandom random;
  private final ArrayDeque<TraceLine> pendingLines = new ArrayDeque<>();
  private final String[] playerNames = new String[MATCH_COUNT * PLAYER_COUNT];
  private final double[] noise = new double[MATCH_COUNT];
  private final double firstBackgroundPosition;
  private long timeMs;

  HeldOutLines(
      List<Surge> surges,
      List<Trend> trends,
      List<EventLine> events,
      BackgroundTexts background,
      SplittableRandom random) {
    this.surges = surges;
    this.trends = trends;
    this.events = new ArrayDeque<>(events);
    this.background = background;
    this.random = random;
    Arrays.setAll(playerNames, index -> drawSyllable() + drawSyllable() + drawSyllable());
    firstBackgroundPosition = random.nextDouble();
  }

  @Override
  public @Nullable TraceLine readLine() {
    if (pendingLines.isEmpty() && timeMs < DURATION_S * 1000L) {
      addStep();
      timeMs += STEP_MS;
    }
    return pendingLines.poll();
  }

  private void addStep() {
    while (!events.isEmpty() && events.getFirst().timeMs() <= timeMs) {
      pendingLines.add(events.removeFirst());
    }
    double[] rates = new double[MATCH_COUNT];
    double innovation = NOISE_DEVIATION * Math.sqrt(1 - Math.pow(NOISE_RETENTION_PER_STEP, 2));
    for (int index = 0; index < MATCH_COUNT; index++) {
      noise[index] = NOISE_RETENTION_PER_STEP * noise[index] + innovation * random.nextGaussian();
      rates[index] = BASELINE_RATE * BASELINE_SHARES[index] * (1 + noise[index]);
    }
    for (Surge surge : surges) {
      rates[surge.matchIndex()] += surge.computeRate(timeMs / 1000.0);
    }
    double scale = Math.min(1, CEILING_RATE / Arrays.stream(rates).sum());
    for (int index = 0; index < MATCH_COUNT; index++) {
      pendingLines.add(drawLine(index, rates[index], scale));
    }
  }

  private MessageLine drawLine(int matchIndex, double rate, double scale) {
    double timeS = timeMs / 1000.0;
    double position = firstBackgroundPosition + (double) matchIndex / MATCH_COUNT;
    String text = background.drawText(position + timeS / DURATION_S, random);
    int playerIndex = (int) (Math.pow(random.nextDouble(), 2) * PLAYER_COUNT);
    double remainingRate = random.nextDouble() * rate;
    for (Surge surge : surges) {
      remainingRate -= surge.matchIndex() == matchIndex ? surge.computeRate(timeS) : 0;
      if (remainingRate < 0) {
        playerIndex = random.nextDouble() < surge.hotKeyShare() ? surge.playerIndex() : playerIndex;
        if (random.nextDouble() < REACTION_SHARE) {
          text = Theme.REACTION.drawText(getName(matchIndex, surge.playerIndex()), text, random);
        }
        break;
      }
    }
    for (Trend trend : trends) {
      double share = trend.matchIndex() == matchIndex ? trend.computeShare(timeS) : 0;
      if (share > 0 && random.nextDouble() < share) {
        text = trend.theme().drawText(getName(matchIndex, trend.playerIndex()), text, random);
        break;
      }
    }
    return new MessageLine(
        timeMs,
        HeldOutNight.formatMatch(matchIndex),
        HeldOutNight.formatPlayer(playerIndex),
        text,
        Math.floor(rate * scale * STEP_MS / 10) / 100);
  }

  private String getName(int matchIndex, int playerIndex) {
    return playerNames[matchIndex * PLAYER_COUNT + playerIndex];
  }

  private String drawSyllable() {
    return SYLLABLES.get(random.nextInt(SYLLABLES.size()));
  }
}
