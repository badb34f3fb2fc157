package dev.headstart.broker.control;

import dev.headstart.autoscaler.signal.TrafficSampler;
import dev.headstart.broker.ingress.BatchSampler;
import dev.headstart.broker.ingress.OfferedBatch;
import dev.headstart.broker.shard.ByteStringTable;
import dev.headstart.core.message.MessageCursor;
import dev.headstart.core.message.Utf8Slice;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/** Passes a few evenly spaced texts of each match in a batch to the detectors. Thread-safe. */
final class DetectorFeed implements BatchSampler {
  private static final int MAX_TEXTS_PER_MATCH = 16;

  /** Selects evenly spaced messages of one match, whose weights add up to its message count. */
  private static final class MatchSelector {
    final String match;
    final int messageCount;
    final int textCount;
    int credit;

    MatchSelector(String match, int messageCount) {
      this.match = match;
      this.messageCount = messageCount;
      textCount = Math.min(messageCount, MAX_TEXTS_PER_MATCH);
      credit = ThreadLocalRandom.current().nextInt(messageCount);
    }

    boolean selectNext() {
      credit += textCount;
      if (credit < messageCount) {
        return false;
      }
      credit -= messageCount;
      return true;
    }
  }

  private final TrafficSampler sampler;

  DetectorFeed(TrafficSampler sampler) {
    this.sampler = sampler;
  }

  @Override
  public void sampleBatch(OfferedBatch batch) {
    List<MatchSelector> selectors = new ArrayList<>();
    ByteStringTable selectorIndexes = new ByteStringTable();
    for (Map.Entry<String, Integer> count : batch.getMessageCountsByMatch().entrySet()) {
      byte[] name = count.getKey().getBytes(StandardCharsets.UTF_8);
      selectors.add(
          selectorIndexes.addString(name, 0, name.length),
          new MatchSelector(count.getKey(), count.getValue()));
    }
    for (byte[] block : batch.getMessageBlocks()) {
      MessageCursor cursor = new MessageCursor(block);
      while (cursor.next()) {
        Utf8Slice match = cursor.getMatch();
        int index =
            selectorIndexes.findId(
                match.getBytes(), match.getOffset(), match.getOffset() + match.getLength());
        if (index != ByteStringTable.NO_ID) {
          sampleMessage(cursor, selectors.get(index));
        }
      }
    }
  }

  @Override
  public void sampleCount(String match, double messageCount) {
    sampler.offerUnsampled(match, messageCount);
  }

  private void sampleMessage(MessageCursor cursor, MatchSelector selector) {
    if (selector.selectNext()) {
      Utf8Slice text = cursor.getText();
      sampler.offer(
          selector.match,
          text.getBytes(),
          text.getOffset(),
          text.getLength(),
          (double) selector.messageCount / selector.textCount);
    }
  }
}
