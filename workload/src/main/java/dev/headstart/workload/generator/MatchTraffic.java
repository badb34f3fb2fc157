package dev.headstart.workload.generator;

import dev.headstart.workload.trace.MessageLine;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One match's rate over time, and the mixture that its messages are drawn from. Time only advances.
 */
final class MatchTraffic {
  /** The share of ordinary messages that name a player, as measured on real tweets. */
  private static final double PLAYER_SHARE = 0.2;

  private final String matchId;
  private final double baselineRate;
  private final SplittableRandom random;
  private final RateNoise noise;
  private final MatchTexts texts;
  private final List<String> playerIds =
      IntStream.range(0, MatchTexts.PLAYER_COUNT).mapToObj(TracePlan::formatPlayerId).toList();
  private final ArrayDeque<Episode> upcomingEpisodes;
  private final List<Episode> activeEpisodes = new ArrayList<>();

  MatchTraffic(TrafficModel model, int matchIndex, Grammar grammar, SplittableRandom random) {
    this.random = random;
    matchId = TracePlan.formatMatchId(matchIndex);
    baselineRate = model.baselineRates().get(matchIndex);
    noise = new RateNoise(model.durationS(), random.split());
    texts = new MatchTexts(grammar, random.split());
    upcomingEpisodes =
        model.episodes().stream()
            .filter(episode -> episode.matchIndex() == matchIndex)
            .sorted(Comparator.comparingDouble(episode -> episode.envelope().startS()))
            .collect(Collectors.toCollection(ArrayDeque::new));
  }

  double computeRate(double timeS) {
    while (!upcomingEpisodes.isEmpty()
        && upcomingEpisodes.getFirst().envelope().startS() <= timeS) {
      activeEpisodes.add(upcomingEpisodes.removeFirst());
    }
    activeEpisodes.removeIf(episode -> episode.envelope().getEndS() < timeS);
    return baselineRate * noise.computeBaselineFactor(timeS)
        + computeAddedRate(timeS) * noise.computeBurstFactor(timeS);
  }

  private double computeAddedRate(double timeS) {
    double addedRate = 0;
    for (Episode episode : activeEpisodes) {
      addedRate += episode.addedRate() * episode.envelope().computeHeight(timeS);
    }
    return addedRate;
  }

  /** Draws a line; {@link #computeRate} must have been called for the same time. */
  MessageLine drawLine(long timeMs, double weight) {
    double timeS = timeMs / 1000.0;
    double position = random.nextDouble() * (baselineRate + computeAddedRate(timeS));
    for (Episode episode : activeEpisodes) {
      position -=
          (episode.addedRate() + episode.baselineShare() * baselineRate)
              * episode.envelope().computeHeight(timeS);
      if (position < 0) {
        int playerIndex =
            random.nextDouble() < episode.playerShare()
                ? episode.playerIndex()
                : drawOtherPlayer(episode.playerIndex());
        return new MessageLine(
            timeMs, matchId, playerIds.get(playerIndex), texts.createEpisodeText(episode), weight);
      }
    }
    int playerIndex = random.nextDouble() < PLAYER_SHARE ? random.nextInt(playerIds.size()) : -1;
    return new MessageLine(
        timeMs,
        matchId,
        playerIndex < 0 ? "" : playerIds.get(playerIndex),
        texts.createChatter(playerIndex),
        weight);
  }

  private int drawOtherPlayer(int excludedIndex) {
    return (excludedIndex + random.nextInt(1, playerIds.size())) % playerIds.size();
  }
}
