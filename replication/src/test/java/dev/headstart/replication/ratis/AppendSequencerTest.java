package dev.headstart.replication.ratis;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.lifecycle.BeforeTry;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AppendSequencerTest {
  private long nextIndex;
  private AppendSequencer sequencer;

  @BeforeEach
  @BeforeTry
  void appendFirstEntry() {
    nextIndex = 0;
    sequencer = new AppendSequencer(() -> nextIndex);
    assertThat(submitEntry(1, 0)).isCompletedWithValue(true);
  }

  @Property(seed = "7", tries = 200)
  void acceptsAWindowInAnyArrivalOrder(@ForAll Random random) {
    List<Long> indexes = new ArrayList<>(LongStream.rangeClosed(1, 16).boxed().toList());
    Collections.shuffle(indexes, random);

    assertThat(indexes.stream().map(index -> submitEntry(1, index)).toList())
        .allSatisfy(reply -> assertThat(reply).isCompletedWithValue(true));
  }

  @Test
  void reportsAGapAtOnceToANewLeaderAndToAProbe() {
    assertThat(submitEntry(2, 9)).isCompletedWithValue(false);
    assertThat(submitEntry(2, 8)).isCompletedWithValue(false);
    assertThat(sequencer.submitAppend(1, 9, false, () -> completedFuture(false)))
        .isCompletedWithValue(false);
  }

  @Test
  void rejectsTheDeferredAppendsOfAnEarlierLeader() {
    CompletableFuture<Boolean> deferred = submitEntry(1, 2);
    assertThat(deferred).isNotDone();

    assertThat(submitEntry(2, 1)).isCompletedWithValue(true);
    assertThat(deferred).isCompletedExceptionally();
    assertThat(nextIndex).isEqualTo(2);
  }

  @Test
  void boundsTheDeferredAppends() {
    List<CompletableFuture<Boolean>> replies =
        LongStream.range(2, 1000).mapToObj(index -> submitEntry(1, index)).toList();

    assertThat(replies)
        .filteredOn(reply -> !reply.isCompletedExceptionally())
        .hasSizeBetween(1, AppendSequencer.MAX_DEFERRED_APPENDS);
  }

  /** The reply says whether the entry continued the log. */
  private CompletableFuture<Boolean> submitEntry(long term, long index) {
    return sequencer.submitAppend(
        term,
        index,
        true,
        () -> {
          boolean isContiguous = index == nextIndex;
          nextIndex += isContiguous ? 1 : 0;
          return completedFuture(isContiguous);
        });
  }
}
