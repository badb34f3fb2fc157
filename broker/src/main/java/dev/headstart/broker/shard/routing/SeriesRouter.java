package dev.headstart.broker.shard.routing;

import dev.headstart.broker.rpc.ClusterClock;
import dev.headstart.broker.shard.HistoryStore;
import dev.headstart.broker.shard.MatchNames;
import dev.headstart.broker.shard.MatchTag;
import dev.headstart.broker.shard.NamePage;
import dev.headstart.broker.shard.SeriesPage;
import dev.headstart.broker.shard.SeriesQuery;
import dev.headstart.broker.shard.SeriesService;
import dev.headstart.broker.shard.SeriesWindow;
import dev.headstart.broker.shard.ShardUnavailableException;
import dev.headstart.broker.shard.TagValuePage;
import dev.headstart.broker.shard.WindowQuery;
import dev.headstart.broker.shard.replica.SeriesReader;
import dev.headstart.broker.shard.state.NoteCodec;
import dev.headstart.broker.shard.state.ShardCommand;
import dev.headstart.core.history.HistoryNote;
import dev.headstart.core.history.LatencyPage;
import dev.headstart.core.history.LatencyQuery;
import dev.headstart.core.history.NotePage;
import dev.headstart.core.message.ShardHash;
import dev.headstart.core.record.MissingRange;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * The {@link SeriesService} and {@link HistoryStore} of one broker. Equal queries share one call to
 * the shards. All followers of a series wait for the same second, so the shards' work does not grow
 * with their number.
 */
final class SeriesRouter implements SeriesService, HistoryStore {
  private static final int HISTORY_SHARD = 0;

  private final Map<SeriesQuery, CompletableFuture<SeriesPage>> pendingReads =
      new ConcurrentHashMap<>();
  private final ShardClient leaders;
  private final ClusterClock clock;
  private final int shardCount;

  SeriesRouter(ShardClient leaders, ClusterClock clock, int shardCount) {
    this.leaders = leaders;
    this.clock = clock;
    this.shardCount = shardCount;
  }

  @Override
  public long getTimeMs() {
    return clock.getTimeMs();
  }

  @Override
  public long getConfirmedTimeMs() {
    if (!clock.isConfirmed()) {
      throw new ShardUnavailableException("other brokers have not confirmed this broker's time");
    }
    return clock.getTimeMs();
  }

  @Override
  public CompletableFuture<SeriesPage> readSeries(SeriesQuery query) {
    CompletableFuture<SeriesPage> result = new CompletableFuture<>();
    CompletableFuture<SeriesPage> pending = pendingReads.putIfAbsent(query, result);
    if (pending != null) {
      return pending;
    }
    var unused =
        leaders
            .callShards(
                LeaderOperation.READ_SERIES, selectShards(query), query, SeriesReader.MAX_WAIT_MS)
            .thenApply(SeriesPage::merge)
            .thenApply(page -> query.tag() == null ? page : page.foldTagValues(query.tagValue()))
            .whenComplete(
                (page, failure) -> {
                  pendingReads.remove(query);
                  if (failure == null) {
                    result.complete(page);
                  } else {
                    result.completeExceptionally(failure);
                  }
                });
    return result;
  }

  @Override
  public CompletableFuture<TagValuePage> readTagValues(List<MatchTag> tags) {
    return leaders
        .callShards(LeaderOperation.READ_TAG_VALUES, IntStream.range(0, shardCount), tags, 0)
        .thenApply(TagValuePage::merge);
  }

  @Override
  public CompletableFuture<SeriesWindow> readWindow(WindowQuery query) {
    return leaders
        .callShards(
            LeaderOperation.READ_WINDOW,
            IntStream.range(0, shardCount),
            query,
            SeriesReader.MAX_WAIT_MS)
        .thenApply(SeriesWindow::merge);
  }

  @Override
  public CompletableFuture<List<MissingRange>> findMissingRanges(SeriesQuery query) {
    return leaders
        .callShards(LeaderOperation.FIND_MISSING_SERIES, selectShards(query), true, 0)
        .thenApply(
            lists -> MissingRange.mergeRanges(lists.stream().flatMap(List::stream).toList()));
  }

  private IntStream selectShards(SeriesQuery query) {
    return query.player() == null
        ? IntStream.range(0, shardCount)
        : IntStream.of(ShardHash.getShard(query.match(), query.player(), shardCount));
  }

  @Override
  public CompletableFuture<Void> addNotes(List<HistoryNote> notes) {
    return leaders
        .call(
            LeaderOperation.SUBMIT,
            HISTORY_SHARD,
            new ShardCommand.AddNotes(NoteCodec.encodeNotes(notes)))
        .thenAccept(result -> {});
  }

  @Override
  public CompletableFuture<NotePage> readNotes(long fromMs, long toMs, long after) {
    return leaders.call(
        LeaderOperation.READ_NOTES, HISTORY_SHARD, new SeriesReader.NoteQuery(fromMs, toMs, after));
  }

  @Override
  public CompletableFuture<LatencyPage> readLatencies(LatencyQuery query) {
    return leaders
        .callShards(
            LeaderOperation.READ_LATENCIES,
            IntStream.range(0, shardCount),
            query,
            SeriesReader.MAX_WAIT_MS)
        .thenApply(LatencyPage::merge);
  }

  @Override
  public CompletableFuture<MatchNames> listMatches(NamePage page) {
    return leaders
        .callShards(LeaderOperation.LIST_MATCHES, IntStream.range(0, shardCount), page, 0)
        .thenApply(lists -> MatchNames.mergePages(lists, page));
  }
}
