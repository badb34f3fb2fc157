package dev.headstart.workload.audit;

import dev.headstart.core.message.Utf8Slice;
import dev.headstart.workload.trace.MessageSpan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The messages that all parts of a replay send to one shard, by their numbers in the trace. A line
 * of the trace is forgotten once all of its messages have appeared.
 */
public final class ExpectedMessages {
  /** Gives the text that a message is sent with. Thread-safe. */
  @FunctionalInterface
  public interface TextSource {
    String getText(MessageSpan span, long index, String ownText);
  }

  /** {@code seen} belongs to the thread that audits the shard. */
  static final class Line {
    final MessageSpan span;
    final String player;
    final String ownText;
    private final BitSet seen = new BitSet();
    private long seenCount;

    private Line(MessageSpan span) {
      this.span = span;
      player = Utf8Slice.of(span.line().player()).toString();
      ownText = Utf8Slice.of(span.line().text()).toString();
    }

    boolean hasNumber(long number) {
      return number >= span.firstId() && number - span.firstId() < span.count();
    }
  }

  final String runPrefix;
  final TextSource texts;
  private final Runnable lookAhead;
  private final ConcurrentSkipListMap<Long, Line> linesByFirstNumber =
      new ConcurrentSkipListMap<>();
  private final AtomicLong expectedCount = new AtomicLong();

  /** Only the thread that audits the shard writes it. */
  private final AtomicLong seenCount = new AtomicLong();

  /**
   * @param lookAhead calls {@link #addLine} for every line that any part can have sent by now
   */
  public ExpectedMessages(long startTimeMs, TextSource texts, Runnable lookAhead) {
    runPrefix = SharedId.formatRunPrefix(startTimeMs);
    this.texts = texts;
    this.lookAhead = lookAhead;
  }

  public void addLine(MessageSpan span) {
    expectedCount.addAndGet(span.count());
    linesByFirstNumber.put(span.firstId(), new Line(span));
  }

  public long countMissing() {
    return expectedCount.get() - seenCount.get();
  }

  /** The shard's audit must have stopped. */
  public List<NumberRange> listMissing() {
    List<NumberRange> missing = new ArrayList<>();
    for (Line line : linesByFirstNumber.values()) {
      long firstNumber = line.span.firstId();
      for (long start = line.seen.nextClearBit(0); start < line.span.count(); ) {
        int next = line.seen.nextSetBit((int) start);
        long end = next < 0 ? line.span.count() : next;
        missing.add(new NumberRange(firstNumber + start, firstNumber + end));
        start = next < 0 ? end : line.seen.nextClearBit(next);
      }
    }
    return missing;
  }

  /** Returns null if the message has already appeared with all of its line, or does not exist. */
  @Nullable Line findLine(long number) {
    Line line = findAddedLine(number);
    if (line == null) {
      lookAhead.run();
      return findAddedLine(number);
    }
    return line;
  }

  /** Returns false for a message that has appeared before. */
  boolean recordAppearance(Line line, int index) {
    if (line.seen.get(index)) {
      return false;
    }
    line.seen.set(index);
    seenCount.setRelease(seenCount.getPlain() + 1);
    if (++line.seenCount == line.span.count()) {
      linesByFirstNumber.remove(line.span.firstId());
    }
    return true;
  }

  private @Nullable Line findAddedLine(long number) {
    Map.Entry<Long, Line> entry = linesByFirstNumber.floorEntry(number);
    return entry != null && entry.getValue().hasNumber(number) ? entry.getValue() : null;
  }
}
