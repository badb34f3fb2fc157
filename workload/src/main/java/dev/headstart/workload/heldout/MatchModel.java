package dev.headstart.workload.heldout;

import dev.headstart.workload.trace.MessageLine;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;

/** One match's rate and texts as functions of time. Read-only once the night is constructed. */
final class MatchModel {
  static final long HALF_MS = 48 * 60_000;
  static final long SECOND_HALF_OFFSET_MS = HALF_MS + 15 * 60_000;
  private static final int PLAYER_COUNT = 22;

  final String id;
  final long kickoffMs;
  final List<TextSignal> signals = new ArrayList<>();
  final List<BurstCurve> bursts = new ArrayList<>();
  private final double baselineRate;
  private final double backgroundOffset;
  private final double[] noiseBySecond = new double[HeldOutNight.DURATION_S];

  MatchModel(String id, long kickoffMs, double baselineRate, SplittableRandom random) {
    this.id = id;
    this.kickoffMs = kickoffMs;
    this.baselineRate = baselineRate;
    backgroundOffset = random.nextDouble();
    double drift = 0;
    for (int second = 0; second < noiseBySecond.length; second++) {
      drift = 0.99 * drift + random.nextDouble(-0.01, 0.01);
      noiseBySecond[second] = 1 + drift + random.nextDouble(-0.025, 0.025);
    }
  }

  boolean isInPlay(long timeMs) {
    long elapsedMs = timeMs - kickoffMs;
    return elapsedMs >= 0
        && elapsedMs < SECOND_HALF_OFFSET_MS + HALF_MS
        && elapsedMs % SECOND_HALF_OFFSET_MS < HALF_MS;
  }

  double getNoiseFactor(long timeMs) {
    return noiseBySecond[(int) (timeMs / 1000)];
  }

  /** Returns messages per second, before the night's ceiling is applied. */
  double getRate(long timeMs) {
    double rate = baselineRate;
    for (TextSignal signal : signals) {
      rate += baselineRate * signal.rateGain() * signal.getShare(timeMs);
    }
    for (BurstCurve burst : bursts) {
      rate += burst.getRate(timeMs);
    }
    return rate * getNoiseFactor(timeMs);
  }

  /** Draws a line from a signal, a burst or the background, in proportion to their messages. */
  MessageLine drawLine(
      long timeMs, double weight, BackgroundTexts background, SplittableRandom random) {
    double position = backgroundOffset + timeMs / (1000.0 * HeldOutNight.DURATION_S);
    String text = background.drawText(position, random);
    double sample = random.nextDouble();
    for (TextSignal signal : signals) {
      sample -= signal.getShare(timeMs);
      if (sample < 0) {
        List<PhraseSet> sets = signal.phraseSets();
        int variant = signal.variant();
        text =
            sets.isEmpty()
                ? background.drawText(backgroundOffset, new SplittableRandom(variant))
                : insertPhrase(text, sets.get(random.nextInt(sets.size())), variant, random);
        return new MessageLine(timeMs, id, drawPlayer(variant, 0.3, random), text, weight);
      }
    }
    sample = random.nextDouble() * getRate(timeMs) / getNoiseFactor(timeMs);
    for (BurstCurve burst : bursts) {
      sample -= burst.getRate(timeMs);
      if (sample < 0) {
        if (random.nextDouble() < 0.7) {
          text = insertPhrase(text, burst.phraseSet(), burst.variant(), random);
        }
        String player = drawPlayer(burst.variant(), burst.hotKeyShare(), random);
        return new MessageLine(timeMs, id, player, text, weight);
      }
    }
    String player =
        random.nextInt(4) == 0 ? "" : "p" + (int) Math.pow(PLAYER_COUNT + 1, random.nextDouble());
    return new MessageLine(timeMs, id, player, text, weight);
  }

  private static String drawPlayer(int variant, double hotKeyShare, SplittableRandom random) {
    int offset = random.nextDouble() < hotKeyShare ? 0 : random.nextInt(1, PLAYER_COUNT);
    return formatPlayerId(variant + offset);
  }

  static String formatPlayerId(int variant) {
    return "p" + (1 + variant % PLAYER_COUNT);
  }

  /** Returns a phrase with random emphasis: alone, or joined to a prefix of {@code text}. */
  private static String insertPhrase(
      String text, PhraseSet phraseSet, int variant, SplittableRandom random) {
    String phrase = phraseSet.drawPhrase(variant, random);
    phrase =
        switch (random.nextInt(5)) {
          case 0 -> phrase.toUpperCase(Locale.ROOT);
          case 1 -> phrase + "!".repeat(random.nextInt(1, 5));
          default -> phrase;
        };
    int endIndex = text.indexOf(' ', random.nextInt(15, 120));
    String prefix = endIndex < 0 ? text : text.substring(0, endIndex);
    return switch (random.nextInt(4)) {
      case 0 -> phrase;
      case 1 -> prefix + " " + phrase;
      default -> phrase + " " + prefix;
    };
  }
}
