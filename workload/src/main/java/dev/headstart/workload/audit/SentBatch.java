package dev.headstart.workload.audit;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * What the audit remembers of one batch until all of it has appeared: 17 bytes per message. The
 * producer's thread fills it before it is sent. After that, each message's entries belong to the
 * thread that audits the message's shard.
 */
public final class SentBatch implements BatchRecord {
  /** The messages of one key within the batch. */
  static final class KeyPosition {
    final String player;
    int highestSeenIndex = -1;

    KeyPosition(String player) {
      this.player = player;
    }
  }

  final int number;
  final int producer;
  final String match;
  final KeyPosition[] keys;
  final String[] texts;
  final long[] scheduledTimesUs;
  final boolean[] seen;
  final AtomicInteger seenCount = new AtomicInteger();
  int size;
  long sendTick;
  volatile long acknowledgementTick = Long.MAX_VALUE;

  private final String idPrefix;
  private final Map<String, KeyPosition> keysByPlayer = new HashMap<>();

  SentBatch(String runPrefix, int number, int producer, String match, int capacity) {
    this.number = number;
    this.producer = producer;
    this.match = match;
    idPrefix = runPrefix + number + "-";
    keys = new KeyPosition[capacity];
    texts = new String[capacity];
    scheduledTimesUs = new long[capacity];
    seen = new boolean[capacity];
  }

  @Override
  public int addMessage(String player, String text, long scheduledTimeUs) {
    keys[size] = keysByPlayer.computeIfAbsent(player, KeyPosition::new);
    texts[size] = text;
    scheduledTimesUs[size] = scheduledTimeUs;
    return size++;
  }

  /** A message's id must be this prefix followed by its index. */
  public String getIdPrefix() {
    return idPrefix;
  }

  @Override
  public String getIdPrefix(long firstNumber) {
    return idPrefix;
  }

  boolean isAcknowledged() {
    return acknowledgementTick != Long.MAX_VALUE;
  }
}
