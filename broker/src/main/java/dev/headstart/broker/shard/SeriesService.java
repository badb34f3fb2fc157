package dev.headstart.broker.shard;

import dev.headstart.core.record.MissingRange;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The series of all shards, from any broker. Its calls behave like those of {@link ShardService}.
 */
public interface SeriesService {
  /**
   * Returns the cluster's Unix time, from which {@code received_ms} is taken.
   *
   * @throws ShardUnavailableException until other brokers have confirmed it
   */
  long getConfirmedTimeMs();

  /** Returns the cluster's Unix time, confirmed or not. */
  long getTimeMs();

  /**
   * Returns the next final rows. The page ends at {@code fromSecond} only if that second did not
   * become final within about a second, and a shard's leader confirms that.
   */
  CompletableFuture<SeriesPage> readSeries(SeriesQuery query);

  /** Returns the first values of each of {@code tags}, and the first second that is not final. */
  CompletableFuture<TagValuePage> readTagValues(List<MatchTag> tags);

  /** Returns the sums of seconds that are final. */
  CompletableFuture<SeriesWindow> readWindow(WindowQuery query);

  /** Returns what retention and losses have removed from the shards that {@code query} reads. */
  CompletableFuture<List<MissingRange>> findMissingRanges(SeriesQuery query);

  /** Returns the matches that have a series or key state, in order of name. */
  CompletableFuture<MatchNames> listMatches(NamePage page);
}
