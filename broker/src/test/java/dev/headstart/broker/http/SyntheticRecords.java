package dev.headstart.broker.http;

import dev.headstart.core.message.MessageBlockWriter;
import dev.headstart.core.message.MessageCursor;
import dev.headstart.core.record.RecordChecksums;
import dev.headstart.core.record.ScoredCursor;
import dev.headstart.core.record.ScoredRecords;
import dev.headstart.core.record.SegmentRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Even offsets are scored messages of m1 with every field; odd ones are errors of m2 with none. */
public record SyntheticRecords(
    long first, long end, String text, String matchSuffix, long lastReceivedMs)
    implements ScoredRecords {
  public SyntheticRecords(long first, long end, String text, String matchSuffix) {
    this(first, end, text, matchSuffix, SegmentRecord.NO_TIME);
  }

  public SyntheticRecords(long first, long end, String text) {
    this(first, end, text, "");
  }

  @Override
  public long getFirstOffset() {
    return first;
  }

  @Override
  public long getNextOffset() {
    return end;
  }

  @Override
  public List<SegmentRecord> messages() {
    throw new UnsupportedOperationException();
  }

  @Override
  public List<SegmentRecord> scores() {
    throw new UnsupportedOperationException();
  }

  @Override
  public RecordChecksums findChecksums(long offset) {
    return new RecordChecksums(Long.MAX_VALUE, text.hashCode(), 0);
  }

  @Override
  public long offsetShift() {
    return 0;
  }

  @Override
  public long ageMs() {
    return 0;
  }

  @Override
  public long getLastReceivedMs() {
    return lastReceivedMs;
  }

  @Override
  public long getStoredBytes() {
    return 32 * (end - first);
  }

  @Override
  public ScoredCursor openCursor(long startOffset) {
    MessageBlockWriter block = new MessageBlockWriter();
    for (long offset = startOffset; offset < end; offset++) {
      if (offset % 2 == 0) {
        block.append("m1" + matchSuffix, "p9", "a" + offset, text, -offset);
      } else {
        block.append("m2", null, null, text, MessageBlockWriter.NO_TIME);
      }
    }
    MessageCursor messages = new MessageCursor(block.toByteArray());
    return new ScoredCursor() {
      private long offset = startOffset - 1;

      @Override
      public boolean next() {
        offset++;
        return messages.next();
      }

      @Override
      public long getOffset() {
        return offset;
      }

      @Override
      public long getChunkFirstOffset() {
        return first;
      }

      @Override
      public long getChunkEndOffset() {
        return end;
      }

      @Override
      public MessageCursor getMessage() {
        return messages;
      }

      @Override
      public @Nullable String getError() {
        return hasKeyScore() ? null : "scorer \"x\" failed";
      }

      @Override
      public float getScore() {
        return 0.62f;
      }

      @Override
      public String getModel() {
        return "";
      }

      @Override
      public long getReceivedMs() {
        return SegmentRecord.NO_TIME;
      }

      @Override
      public long getKeySequence() {
        return offset / 2 + 1;
      }

      @Override
      public boolean hasKeyScore() {
        return offset % 2 == 0;
      }

      @Override
      public double getKeyScore() {
        return 0.41;
      }
    };
  }
}
