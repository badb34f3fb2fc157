package dev.headstart.broker.shard;

import dev.headstart.core.history.HistoryNote;
import dev.headstart.core.history.LatencyPage;
import dev.headstart.core.history.LatencyQuery;
import dev.headstart.core.history.NotePage;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The cluster's history, which lasts as long as the series. Calls behave like those of {@link
 * ShardService}.
 */
public interface HistoryStore {
  /** A broker discards a note that it could not store for this long, so readers look no further. */
  long MAX_NOTE_DELAY_MS = 15 * 60_000;

  /** Returns the cluster's Unix time. */
  long getTimeMs();

  /** Is like {@link SeriesService#getConfirmedTimeMs}. A store with one clock confirms its own. */
  default long getConfirmedTimeMs() {
    return getTimeMs();
  }

  CompletableFuture<Void> addNotes(List<HistoryNote> notes);

  /** See {@link HistorySource#readNotes}. */
  CompletableFuture<NotePage> readNotes(long fromMs, long toMs, long after);

  CompletableFuture<LatencyPage> readLatencies(LatencyQuery query);
}
