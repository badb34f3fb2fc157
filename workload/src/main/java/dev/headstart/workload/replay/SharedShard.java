package dev.headstart.workload.replay;

import dev.headstart.core.message.ShardHash;
import dev.headstart.workload.audit.ExpectedMessages;
import dev.headstart.workload.audit.SharedSender;
import dev.headstart.workload.trace.EventLine;
import dev.headstart.workload.trace.MessageSpan;
import dev.headstart.workload.trace.TraceExpander;
import dev.headstart.workload.trace.TraceSummary;

/**
 * The audit's state in one part of a replay with more parts than shards. Every part sends. The
 * first part of each shard also reads it, and knows from the trace what the others have sent. Only
 * the merge knows whether a missing message was refused or is lost. Thread-safe.
 */
final class SharedShard implements AutoCloseable {
  /** The parts' clocks may differ by this much. */
  private static final long LOOK_AHEAD_US = 3_000_000;

  private final SharedSender sender;
  private final ExpectedMessages expected;
  private final TraceExpander expander;
  private final TraceClock clock;
  private final TraceExpander.Sink sink;
  private long expandedUs;
  private boolean hasMore = true;

  SharedShard(
      ReplaySettings settings,
      Measurement.Start start,
      int shardCount,
      TraceSummary summary,
      TextPool texts,
      TraceClock clock) {
    this.clock = clock;
    sender = new SharedSender(start.startTimeMs(), start.partIndex());
    expected = new ExpectedMessages(start.startTimeMs(), texts::getText, this::lookAhead);
    expander = TraceExpander.open(settings.trace(), summary, settings.scale());
    hasMore = start.partIndex() < shardCount;
    sink =
        new TraceExpander.Sink() {
          @Override
          public void acceptMessages(MessageSpan span, long fromIndex, long toIndex) {
            if (fromIndex == 0
                && ShardHash.getShard(span.line().match(), span.line().player(), shardCount)
                    == start.partIndex()) {
              expected.addLine(span);
            }
          }

          @Override
          public void acceptEvent(EventLine event) {}
        };
  }

  SharedSender getSender() {
    return sender;
  }

  ExpectedMessages getExpectedMessages() {
    return expected;
  }

  /** Takes the same steps as the schedule, because they decide the messages' numbers. */
  synchronized void lookAhead() {
    while (hasMore && expandedUs < clock.getTimeUs() + LOOK_AHEAD_US) {
      expandedUs += LoadGenerator.TICK_US;
      hasMore = expander.advanceTo(expandedUs, sink);
    }
  }

  @Override
  public void close() {
    expander.close();
  }
}
