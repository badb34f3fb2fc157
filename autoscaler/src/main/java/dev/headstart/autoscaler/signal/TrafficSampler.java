package dev.headstart.autoscaler.signal;

import dev.headstart.scorer.Lexicon;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Counts and samples the traffic offered to one broker, before admission and before any queue.
 *
 * <p>Thread-safe. An offer takes constant time; texts are scored and tokenized in {@link #drain},
 * outside the lock. Memory and digest size are bounded for any traffic.
 */
public final class TrafficSampler {
  /** Matches beyond this count are tracked together as {@link #OVERFLOW_MATCH}. */
  public static final int MAX_MATCH_COUNT = 64;

  /** The name under which the matches beyond {@link #MAX_MATCH_COUNT} are reported. */
  public static final String OVERFLOW_MATCH = "(other matches)";

  static final int MAX_SAMPLES_PER_DIGEST = 400;
  private static final long MATCH_IDLE_TIMEOUT_MS = 10_000;

  private final String brokerId;
  private final Lexicon lexicon = Lexicon.getDefault();
  private final SplittableRandom random;
  // A match keeps its entry across intervals, so that it does not alternate with OVERFLOW_MATCH.
  private final Map<String, Long> idleMsByMatch = new HashMap<>();
  private Map<String, TextReservoir> reservoirs = new LinkedHashMap<>();

  public TrafficSampler(String brokerId) {
    this.brokerId = brokerId;
    this.random = new SplittableRandom(brokerId.hashCode());
  }

  /** Records {@code weight} offered messages of {@code match}, represented by one UTF-8 text. */
  public synchronized void offer(String match, byte[] utf8, int offset, int length, double weight) {
    if (weight <= 0) {
      return;
    }
    TextReservoir reservoir = reservoirs.get(match);
    if (reservoir == null) {
      boolean tracked = idleMsByMatch.size() < MAX_MATCH_COUNT || idleMsByMatch.containsKey(match);
      if (tracked) {
        idleMsByMatch.put(match, 0L);
      }
      reservoir =
          reservoirs.computeIfAbsent(
              tracked ? match : OVERFLOW_MATCH, unused -> new TextReservoir(random.split()));
    }
    reservoir.offerText(utf8, offset, length, weight);
  }

  /** Returns the digest of the {@code durationMs} since the previous call, and starts a new one. */
  public TrafficDigest drain(long durationMs) {
    Map<String, TextReservoir> drained;
    synchronized (this) {
      drained = reservoirs;
      reservoirs = new LinkedHashMap<>();
      idleMsByMatch.replaceAll((match, idleMs) -> idleMs + durationMs);
      idleMsByMatch.values().removeIf(idleMs -> idleMs > MATCH_IDLE_TIMEOUT_MS);
    }
    List<MatchDigest> matches = new ArrayList<>();
    drained.forEach(
        (match, reservoir) ->
            matches.add(
                reservoir.createDigest(match, MAX_SAMPLES_PER_DIGEST / drained.size(), lexicon)));
    return new TrafficDigest(brokerId, durationMs, matches);
  }
}
