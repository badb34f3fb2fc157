package dev.headstart.autoscaler.signal;

import dev.headstart.core.control.RisingTerm;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The topics of every sampled match, and the terms of its text alert. It reads the detectors'
 * sample, and no decision depends on it. Only {@link #getTopics} is thread-safe.
 */
public final class TopicTable {
  private static final int MAX_TOPIC_COUNT = 20;
  private static final int MAX_ALERT_TERM_COUNT = 5;

  /** A detector has already found that the texts changed, so less evidence identifies a term. */
  private static final double MIN_ALERT_TERM_SCORE = 6;

  private static final double MIN_SHARE_OF_BEST_SCORE = 0.25;

  // The matches share these two budgets, which bound the CPU time and the memory.
  private static final int TEXTS_PER_INTERVAL = 8192;
  private static final int TERM_COUNT = 1 << 17;

  private static final int MAX_TEXTS_PER_MATCH = 256;
  private static final int MAX_TERMS_PER_MATCH = 4096;
  private static final long IDLE_TIMEOUT_MS = 120_000;

  /** In a full table, a match that is silent for this long gives way to a new one. */
  private static final long SHORT_IDLE_TIMEOUT_MS = 5000;

  private static final class Entry {
    final TermCounter counter = new TermCounter();
    volatile List<RisingTerm> topics = List.of();
    List<String> alertTerms = List.of();
    long periodEndMs;
    long lastSampleMs;
  }

  private final Map<String, Entry> entries = new ConcurrentHashMap<>();

  /** Adds the digests that have arrived since the previous call. */
  public void addDigests(List<TrafficDigest> digests, long nowMs) {
    Map<String, List<TextSample>> samplesByMatch = new LinkedHashMap<>();
    digests.stream()
        .flatMap(digest -> digest.matches().stream())
        .filter(match -> match.samples().stream().anyMatch(TextSample::hasTerms))
        .forEach(
            match ->
                samplesByMatch
                    .computeIfAbsent(match.match(), unused -> new ArrayList<>())
                    .addAll(match.samples()));
    long timeoutMs = isFull() ? SHORT_IDLE_TIMEOUT_MS : IDLE_TIMEOUT_MS;
    entries.values().removeIf(entry -> nowMs - entry.lastSampleMs > timeoutMs);
    int maxTextCount =
        Math.min(MAX_TEXTS_PER_MATCH, TEXTS_PER_INTERVAL / Math.max(1, samplesByMatch.size()));
    samplesByMatch.forEach(
        (match, samples) -> {
          if (entries.containsKey(match) || !isFull()) {
            Entry entry = entries.computeIfAbsent(match, unused -> createEntry(nowMs));
            entry.lastSampleMs = nowMs;
            entry.counter.addSamples(samples, Math.max(1, maxTextCount));
          }
        });
    int maxTermCount = Math.min(MAX_TERMS_PER_MATCH, TERM_COUNT / Math.max(1, entries.size()));
    for (Entry entry : entries.values()) {
      if (nowMs >= entry.periodEndMs) {
        entry.periodEndMs = Math.max(entry.periodEndMs + TermCounter.PERIOD_MS, nowMs + 1);
        entry.topics =
            entry.counter.listTopics(TermCounter.SIGNIFICANT_SCORE, MAX_TOPIC_COUNT).stream()
                .map(TermCounter.ScoredTopic::topic)
                .toList();
        entry.counter.finishPeriod(maxTermCount);
      }
    }
  }

  /**
   * Returns the terms of the text alert of {@code match}, which outlast its topic as the alert
   * does.
   *
   * @param alertSignals the signals of its active warnings
   * @param isFiring whether a text detector fires now
   */
  public List<String> updateAlertTerms(
      String match, List<SignalKind> alertSignals, boolean isFiring) {
    Entry entry = entries.get(match);
    if (entry == null) {
      return List.of();
    }
    if (alertSignals.stream().allMatch(signal -> signal == SignalKind.EVENT)) {
      entry.alertTerms = List.of();
    } else if (isFiring || entry.alertTerms.isEmpty()) {
      List<TermCounter.ScoredTopic> best =
          entry.counter.listTopics(MIN_ALERT_TERM_SCORE, MAX_ALERT_TERM_COUNT);
      if (!best.isEmpty()) {
        entry.alertTerms =
            best.stream()
                .filter(scored -> scored.score() >= MIN_SHARE_OF_BEST_SCORE * best.get(0).score())
                .map(scored -> scored.topic().term())
                .toList();
      }
    }
    return entry.alertTerms;
  }

  /** Returns the terms that have risen in {@code match}, the strongest first. */
  public List<RisingTerm> getTopics(String match) {
    Entry entry = entries.get(match);
    return entry == null ? List.of() : entry.topics;
  }

  int countTerms() {
    return entries.values().stream().mapToInt(entry -> entry.counter.getTermCount()).sum();
  }

  private boolean isFull() {
    return entries.size() >= TrafficSampler.MAX_MATCH_COUNT;
  }

  /** The periods end in different intervals, so that no decision waits for all of them. */
  private Entry createEntry(long nowMs) {
    Entry entry = new Entry();
    entry.periodEndMs =
        nowMs
            + TermCounter.PERIOD_MS
            - entries.size() * TrafficDigest.INTERVAL_MS % TermCounter.PERIOD_MS;
    return entry;
  }
}
