package dev.headstart.workload.audit;

import dev.headstart.client.ScoredMessage;
import dev.headstart.core.message.ShardHash;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The checks of one shard's records that need no order. Thread-safe. */
final class RecordInspector {
  /** An absent player, null, is another key than the empty one. */
  private record Key(String match, @Nullable String player) {}

  private final int shard;
  private final int shardCount;
  private final boolean startedEmpty;
  private final SendLedger ledger;
  private final @Nullable ExpectedMessages expected;
  private final Findings findings;
  private final Map<Key, KeyHistory> historyByKey = new ConcurrentHashMap<>();

  RecordInspector(
      int shard,
      int shardCount,
      boolean startedEmpty,
      SendLedger ledger,
      @Nullable ExpectedMessages expected,
      Findings findings) {
    this.expected = expected;
    this.shard = shard;
    this.shardCount = shardCount;
    this.startedEmpty = startedEmpty;
    this.ledger = ledger;
    this.findings = findings;
  }

  InspectedRecords inspectRecords(List<ScoredMessage> messages) {
    InspectedRecords records = new InspectedRecords(messages);
    SharedInspector shared = expected == null ? null : new SharedInspector(expected, findings);
    ScoredMessage previous = null;
    for (int index = 0; index < records.getCount(); index++) {
      ScoredMessage message = messages.get(index);
      Float score = message.score();
      Double keyScore = message.keyScore();
      if (score == null ? message.error() == null : !(Math.abs(score) <= 1)) {
        findings.addViolation(Violation.ALTERED, message, "score is " + score);
      }
      records.offsets[index] = message.offset();
      records.hashes[index] = OutputDigest.hashRecord(message);
      records.keySequences[index] = message.keySequence();
      records.receivedTimesMs[index] = Objects.requireNonNullElse(message.receivedMs(), 0L);
      records.scores[index] = score == null ? Float.NaN : score;
      records.keyScores[index] = keyScore == null ? Double.NaN : keyScore;
      records.keys[index] =
          previous != null
                  && previous.match().equals(message.match())
                  && Objects.equals(previous.player(), message.player())
              ? records.keys[index - 1]
              : findKey(message);
      String id = message.id();
      if (id != null && shared != null) {
        shared.inspectRecord(message, id, records, index);
      } else if (id != null && id.startsWith(ledger.runPrefix)) {
        inspectOwnRecord(message, id, records, index);
      }
      previous = message;
    }
    return records;
  }

  private KeyHistory findKey(ScoredMessage message) {
    return historyByKey.computeIfAbsent(
        new Key(message.match(), message.player()),
        key -> {
          if (ShardHash.getShard(key.match(), getPlayer(message), shardCount) != shard) {
            findings.addViolation(
                Violation.WRONG_SHARD, message, "the key belongs to another shard");
          }
          return new KeyHistory(key.match(), startedEmpty);
        });
  }

  private void inspectOwnRecord(
      ScoredMessage message, String id, InspectedRecords records, int recordIndex) {
    int separator = id.lastIndexOf('-');
    int number = parseNumber(id, ledger.runPrefix.length(), separator);
    int index = parseNumber(id, separator + 1, id.length());
    SentBatch batch = ledger.findOpenBatch(number);
    if (batch == null) {
      findings.addViolation(ledger.classifyClosedBatch(number), message, "id " + id);
    } else if (index < 0 || index >= batch.size) {
      findings.addViolation(Violation.ALTERED, message, "id " + id);
    } else {
      if (!batch.match.equals(message.match())
          || !batch.keys[index].player.equals(getPlayer(message))
          || !batch.texts[index].equals(message.text())) {
        findings.addViolation(Violation.ALTERED, message, "the match, player or text of id " + id);
      }
      records.batches[recordIndex] = batch;
      records.batchIndexes[recordIndex] = index;
    }
  }

  static String getPlayer(ScoredMessage message) {
    return Objects.requireNonNullElse(message.player(), "");
  }

  /** Returns -1 if the range is not a number. */
  static int parseNumber(String id, int start, int end) {
    try {
      return start < end ? Integer.parseInt(id, start, end, 10) : -1;
    } catch (NumberFormatException e) {
      return -1;
    }
  }
}
