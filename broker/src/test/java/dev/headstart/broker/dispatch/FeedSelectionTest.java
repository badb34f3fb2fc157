package dev.headstart.broker.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.message.MessageBlockWriter;
import dev.headstart.core.message.MessageCursor;
import org.junit.jupiter.api.Test;

/** The feeds of several shards share one dispatcher, whose workers score 4,000 messages/s. */
class FeedSelectionTest {
  private static final int BACKLOG_SIZE = 20_000;
  private static final long BACKLOG_AGE_MS = 10_000;

  private final SimulatedFleet fleet = new SimulatedFleet(4, 1000);

  @Test
  void sharesTheWorkersBetweenBacklogsThatMoveHereConsecutively() {
    FeedQueue first = addFeed(BACKLOG_SIZE, BACKLOG_AGE_MS);
    fleet.runLoad(0, 30);
    FeedQueue second = addFeed(BACKLOG_SIZE, BACKLOG_AGE_MS);

    fleet.runLoad(0, 2000);

    assertThat(BACKLOG_SIZE - first.getQueuedCount()).isGreaterThan(3000);
    assertThat(BACKLOG_SIZE - second.getQueuedCount()).isGreaterThan(3000);
  }

  @Test
  void sharesTheWorkersBetweenALateLocalBacklogAndOneThatMovesHere() {
    FeedQueue local = addFeed(2 * BACKLOG_SIZE, 0);
    fleet.runLoad(0, 5000);
    long localCount = local.getQueuedCount();
    FeedQueue moved = addFeed(BACKLOG_SIZE, BACKLOG_AGE_MS);

    fleet.runLoad(0, 2000);

    assertThat(localCount - local.getQueuedCount()).isGreaterThan(3000);
    assertThat(BACKLOG_SIZE - moved.getQueuedCount()).isGreaterThan(3000);
  }

  @Test
  void prefersOlderMessagesThatCanStillMeetTheDeadline() {
    FeedQueue local = addFeed(8200, 0);
    fleet.runLoad(0, 1850);
    FeedQueue moved = addFeed(BACKLOG_SIZE, BACKLOG_AGE_MS);

    while (local.getQueuedCount() > 0) {
      assertThat(moved.getQueuedCount()).isEqualTo(BACKLOG_SIZE);
      fleet.runLoad(0, 1);
    }

    assertThat(fleet.nowMs).isBetween(1851L, 2000L);
  }

  @Test
  void scoresNewMessagesBeforeALateBacklogHasDrained() {
    FeedQueue backlog = addFeed(2 * BACKLOG_SIZE, BACKLOG_AGE_MS);

    fleet.runLoad(400, 6000);

    assertThat(backlog.getQueuedCount()).isPositive();
    assertThat(fleet.getUnscoredCount()).isLessThan(2 * 400);
    // The age limit of 1,800 ms, plus the queue on a worker. The backlog takes 10 s.
    assertThat(fleet.maxLatencyMs).isLessThan(2300);
  }

  private FeedQueue addFeed(int messageCount, long ageMs) {
    FeedQueue feed = new FeedQueue(0, (firstOffset, scores, models, scoringMs) -> {}, () -> true);
    MessageBlockWriter block = new MessageBlockWriter();
    for (int index = 0; index < messageCount; index++) {
      block.append("m1", "p9", null, "text " + index, MessageBlockWriter.NO_TIME);
    }
    fleet.scheduler.addFeed(feed);
    fleet.scheduler.addBlock(feed, messageCount, new MessageCursor(block.toByteArray()), ageMs);
    return feed;
  }
}
