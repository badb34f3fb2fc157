package dev.headstart.workload.audit;

import dev.headstart.client.ScoredMessage;
import dev.headstart.core.message.ShardHash;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Checks one shard's records in offset order. Records of other producers take part in the checks of
 * offsets and key state only. Not thread-safe.
 */
public final class ShardAuditor {
  /** Returned for a record that does not count as a scored message of this run. */
  public static final long NOT_COUNTED = -1;

  final OutputDigest digest;
  private final int shard;
  private final int shardCount;
  private final boolean startedEmpty;
  private final SendLedger ledger;
  private final Findings findings;

  /** An absent player, null, is another key than the empty one. */
  private final Map<String, Map<@Nullable String, KeyHistory>> keysByMatch = new HashMap<>();

  private long nextOffset;
  private long lastArrivalUs;
  private long longestStallUs;
  private long longestStallOffset;

  ShardAuditor(int shard, int shardCount, long startOffset, SendLedger ledger, Findings findings) {
    this.shard = shard;
    this.shardCount = shardCount;
    this.ledger = ledger;
    this.findings = findings;
    startedEmpty = startOffset == 0;
    nextOffset = startOffset;
    digest = new OutputDigest(startOffset);
  }

  /** Checks the next record, and returns its scheduled send time or {@link #NOT_COUNTED}. */
  public long checkRecord(ScoredMessage message, long arrivalUs) {
    if (message.offset() != nextOffset) {
      findings.addViolation(Violation.OFFSET, message, "expected offset " + nextOffset);
    }
    nextOffset = message.offset() + 1;
    digest.addRecord(message);
    Float score = message.score();
    if (score == null ? message.error() == null : !(Math.abs(score) <= 1)) {
      findings.addViolation(Violation.ALTERED, message, "score is " + score);
    }
    String player = Objects.requireNonNullElse(message.player(), "");
    KeyHistory key = findKey(message, player);
    key.checkRecord(message, findings);
    String id = message.id();
    long scheduledUs =
        id != null && id.startsWith(ledger.runPrefix)
            ? checkOwnRecord(message, id, player, key)
            : NOT_COUNTED;
    long stallUs = arrivalUs - Math.max(lastArrivalUs, scheduledUs);
    if (scheduledUs != NOT_COUNTED && stallUs > longestStallUs) {
      longestStallUs = stallUs;
      longestStallOffset = message.offset();
    }
    lastArrivalUs = arrivalUs;
    return score == null ? NOT_COUNTED : scheduledUs;
  }

  long getLongestStallMs() {
    return longestStallUs / 1000;
  }

  /** Returns the first offset after the longest stall, where a failover is most likely. */
  long getLongestStallOffset() {
    return longestStallOffset;
  }

  private KeyHistory findKey(ScoredMessage message, String player) {
    Map<@Nullable String, KeyHistory> keys =
        keysByMatch.computeIfAbsent(message.match(), match -> new HashMap<>());
    KeyHistory key = keys.get(message.player());
    if (key == null) {
      key = new KeyHistory(startedEmpty);
      keys.put(message.player(), key);
      if (ShardHash.getShard(message.match(), player, shardCount) != shard) {
        findings.addViolation(Violation.WRONG_SHARD, message, "the key belongs to another shard");
      }
    }
    return key;
  }

  private long checkOwnRecord(ScoredMessage message, String id, String player, KeyHistory key) {
    int separator = id.lastIndexOf('-');
    int number = parseNumber(id, ledger.runPrefix.length(), separator);
    int index = parseNumber(id, separator + 1, id.length());
    SentBatch batch = ledger.findOpenBatch(number);
    if (batch == null) {
      findings.addViolation(ledger.classifyClosedBatch(number), message, "id " + id);
      return NOT_COUNTED;
    }
    boolean sent = index >= 0 && index < batch.size;
    if (!sent || batch.seen[index]) {
      findings.addViolation(sent ? Violation.DUPLICATED : Violation.ALTERED, message, "id " + id);
      return NOT_COUNTED;
    }
    if (!batch.match.equals(message.match())
        || !batch.keys[index].player.equals(player)
        || !batch.texts[index].equals(message.text())) {
      findings.addViolation(Violation.ALTERED, message, "the match, player or text of id " + id);
    }
    checkOrder(message, batch, index, key);
    ledger.recordAppearance(batch, index);
    return batch.scheduledTimesUs[index];
  }

  /** A producer sends a batch only after its previous one's outcome, so ticks order those too. */
  private void checkOrder(ScoredMessage message, SentBatch batch, int index, KeyHistory key) {
    SentBatch.KeyPosition position = batch.keys[index];
    if (index < position.highestSeenIndex) {
      findings.addViolation(Violation.PRODUCER_ORDER, message, "id " + message.id());
    } else if (batch.acknowledgementTick < key.latestSendTick) {
      findings.addViolation(
          batch.producer == key.latestProducer
              ? Violation.PRODUCER_ORDER
              : Violation.ACKNOWLEDGEMENT_ORDER,
          message,
          "id " + message.id());
    }
    position.highestSeenIndex = Math.max(position.highestSeenIndex, index);
    if (batch.sendTick > key.latestSendTick) {
      key.latestSendTick = batch.sendTick;
      key.latestProducer = batch.producer;
    }
  }

  /** Returns -1 if the range is not a number. */
  private static int parseNumber(String id, int start, int end) {
    try {
      return start < end ? Integer.parseInt(id, start, end, 10) : -1;
    } catch (NumberFormatException e) {
      return -1;
    }
  }
}
