package dev.headstart.broker.shard.scoring;

import dev.headstart.broker.dispatch.RetryResult;
import dev.headstart.broker.shard.ChunkSource;
import dev.headstart.broker.shard.segment.DamagedFileException;
import dev.headstart.broker.shard.state.ShardCommand.RetryResults;
import dev.headstart.broker.shard.state.ShardState;
import dev.headstart.broker.shard.state.StoredRecordReader;
import dev.headstart.core.Json;
import dev.headstart.core.message.Correction;
import dev.headstart.core.message.MessageBlockWriter;
import dev.headstart.core.message.MessageCursor;
import dev.headstart.core.message.Tags;
import dev.headstart.core.record.ChunkReference;
import dev.headstart.core.record.ScoreCodes;
import dev.headstart.core.record.ScoredCursor;
import dev.headstart.core.record.SegmentRecord;
import dev.headstart.core.record.StoredRecords;
import dev.headstart.core.task.TextBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The parked records of one retry: reads their texts, and turns their results into a command. */
final class RetryBatch {

  /** {@code draft} lacks its score and model. */
  private record ParkedRecord(long index, Correction draft) {}

  private final int shard;
  private final ShardState state;
  private final ChunkSource lanes;
  private final Map<ChunkReference, Optional<SegmentRecord>> loadedRecords = new HashMap<>();
  private final List<RetryResults.Result> lostResults = new ArrayList<>();
  private final List<ParkedRecord> records = new ArrayList<>();
  private final TextBatch.Builder texts = new TextBatch.Builder();

  RetryBatch(int shard, ShardState state, ChunkSource lanes) {
    this.lanes = lanes;
    this.shard = shard;
    this.state = state;
  }

  /** Adds the record at {@code index}, unless it has expired. It may block on a disk or a lane. */
  void addRecord(long index) throws DamagedFileException {
    long offset = state.getTimeline().toOffset(index);
    StoredRecords stored = StoredRecordReader.readRecord(state, offset);
    if (stored.isEmpty()) {
      return;
    }
    Optional<SegmentRecord> messages = loadMessages(stored.messages().get(0));
    if (messages.isEmpty()) {
      lostResults.add(new RetryResults.Result(index, new byte[0]));
      return;
    }
    ScoredCursor record = stored.withMessages(List.of(messages.get())).openCursor();
    record.next();
    MessageCursor message = record.getMessage();
    texts.append(message.getText(), message.getLanguage());
    records.add(
        new ParkedRecord(
            index,
            new Correction(
                shard,
                offset,
                /* correctionId= */ 0,
                /* correctedMs= */ 0,
                record.getReceivedMs() == SegmentRecord.NO_TIME ? null : record.getReceivedMs(),
                message.getMatch().toString(),
                message.getPlayer().decodeOptional(),
                message.getId().decodeOptional(),
                message.getTimeMs() == MessageBlockWriter.NO_TIME ? null : message.getTimeMs(),
                message.getLanguage().decodeOptional(),
                Tags.decodeMap(message.getTags()),
                /* text= */ null,
                /* score= */ 0,
                /* model= */ "",
                record.getKeySequence(),
                /* unreadable= */ false)));
  }

  /**
   * Returns nothing if the chunk is lost. Throws {@code CompletionException} if its lane is down.
   */
  private Optional<SegmentRecord> loadMessages(SegmentRecord record) {
    ChunkReference reference = ChunkReference.findReference(record).orElse(null);
    return reference == null
        ? Optional.of(record)
        : loadedRecords.computeIfAbsent(
            reference, unused -> lanes.loadChunk(reference).join().map(record::withFrame));
  }

  TextBatch buildTexts() {
    return texts.build();
  }

  /** Returns the results of the texts that now have a score or a rejection. */
  RetryResults createCommand(RetryResult retried) {
    List<RetryResults.Result> results = new ArrayList<>(lostResults);
    for (int position = 0; position < records.size(); position++) {
      float score = retried.scores()[position];
      ParkedRecord record = records.get(position);
      if (!ScoreCodes.isRetrying(score)) {
        byte[] json =
            Float.isNaN(score)
                ? new byte[0]
                : Json.encode(
                    record
                        .draft()
                        .withScore(
                            ScoreCodes.toScore(score),
                            retried.models()[position],
                            ScoreCodes.isUnreadable(score)));
        results.add(new RetryResults.Result(record.index(), json));
      }
    }
    return new RetryResults(results);
  }
}
