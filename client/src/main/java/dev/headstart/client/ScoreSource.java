package dev.headstart.client;

import dev.headstart.core.record.MissingRange;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Scored messages, each once and in offset order per shard. One thread polls; any may close. */
public interface ScoreSource extends AutoCloseable {
  /**
   * Waits for the next records. The result is empty after a keep-alive, which an idle broker sends
   * about every 200 ms, and once the consumer {@link #isFinished}.
   *
   * @throws RequestRejectedException with status 410 if retention has removed the next offset, or
   *     409 if a recovery or a restore has removed records that this position follows; the detail
   *     then names the position that skips no new record
   * @throws IOException if no broker serves the stream within the retry timeout
   */
  List<ScoredMessage> pollMessages() throws IOException;

  /** Returns whether the consumer is closed, or has reached the end of its subscription. */
  boolean isFinished();

  /** Returns each shard's offset after the records returned or filtered out so far. */
  Map<Integer, Long> getNextOffsets();

  /** Returns where each shard ends, or nothing while that is unknown or there is no end. */
  Map<Integer, Long> getEndOffsets();

  /** Returns the value of {@code from} that resumes after the records returned so far. */
  String formatPosition();

  /** Returns the times of which retention, a recovery or a restore has removed requested data. */
  List<MissingRange> getMissingRanges();

  @Override
  void close();
}
