package dev.headstart.report;

import dev.headstart.core.history.HistoryNote;
import dev.headstart.core.history.HistorySource;
import dev.headstart.core.history.NotePage;
import java.io.IOException;
import java.util.List;

/** Reads the samples that a range's cost needs from beyond the margins of the range. */
record CostSampleSearch(HistorySource source, RangeCounts counts, RangeCost cost) {
  /** An outage at the start of the range can have begun days before {@code endPosition}. */
  void addEarlierCostSample(long toMs, long endPosition) throws IOException {
    long position = endPosition;
    for (long stepCount = 64; position > 0 && !cost.hasOpeningSample(); stepCount *= 2) {
      long searchedPosition = position;
      position = Math.max(0, position - stepCount);
      NotePage page = new NotePage(List.of(), position, false);
      while (!page.complete() && page.next() < searchedPosition) {
        page = source.readNotes(0, toMs, page.next());
        addCostSamples(page);
      }
    }
  }

  /** A cluster that was shut down in the range can return days after it. */
  void addLaterCostSamples(long fromMs, int durationS) throws IOException {
    NotePage page = new NotePage(List.of(), 0, false);
    while (!page.complete() && !cost.canComputeCost(durationS)) {
      page = source.readNotes(fromMs, Long.MAX_VALUE, page.next());
      addCostSamples(page);
    }
  }

  private void addCostSamples(NotePage page) {
    for (HistoryNote note : page.notes()) {
      if (note.sample() != null) {
        cost.addSample(counts.toSecond(note.timeMs() / 1000), note.sample());
      }
    }
  }
}
