package dev.headstart.benchmarks.kafka;

import dev.headstart.client.ScoredMessage;
import dev.headstart.core.Json;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;

/** A message in any of the job's topics. A number is 0 until its stage has computed it. */
record JobRecord(
    String match,
    String player,
    String id,
    String text,
    float score,
    long keySequence,
    double keyScore) {
  static final Serde<JobRecord> SERDE = createJsonSerde(JobRecord.class);

  static <T> Serde<T> createJsonSerde(Class<T> type) {
    return Serdes.serdeFrom(
        (topic, value) -> value == null ? null : Json.encode(value),
        (topic, bytes) -> bytes == null ? null : Json.decode(bytes, type));
  }

  String formatKey() {
    return match + "/" + player;
  }

  JobRecord withScore(float newScore) {
    return new JobRecord(match, player, id, text, newScore, keySequence, keyScore);
  }

  JobRecord withKeyState(StreamsKeyState state) {
    return new JobRecord(match, player, id, text, score, state.sequence(), state.score());
  }

  ScoredMessage toScoredMessage(int partition, long offset) {
    return new ScoredMessage(
        partition, offset, match, player, id, null, text, score, null, keySequence, keyScore);
  }
}
