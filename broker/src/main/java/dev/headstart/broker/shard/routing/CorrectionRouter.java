package dev.headstart.broker.shard.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.headstart.broker.shard.CorrectionPage;
import dev.headstart.broker.shard.CorrectionQuery;
import dev.headstart.broker.shard.CorrectionService;
import dev.headstart.broker.shard.LaneDirectory;
import dev.headstart.broker.shard.OffsetExpiredException;
import dev.headstart.broker.shard.ShardService;
import dev.headstart.core.Failures;
import dev.headstart.core.message.Correction;
import dev.headstart.core.record.ScoredCursor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads corrections from a shard's leader, and adds the texts that are in lanes. Thread-safe. */
record CorrectionRouter(ShardClient leaders, ShardService shards, LaneDirectory lanes)
    implements CorrectionService {
  @Override
  public CompletableFuture<CorrectionPage> readCorrections(int shard, CorrectionQuery query) {
    return leaders
        .call(LeaderOperation.READ_CORRECTIONS, shard, query)
        .thenCompose(
            page -> lanes.getStatuses().isEmpty() ? completedFuture(page) : addTexts(page));
  }

  private CompletableFuture<CorrectionPage> addTexts(CorrectionPage page) {
    List<CompletableFuture<Correction>> corrections =
        page.corrections().stream().map(this::addText).toList();
    return CompletableFuture.allOf(corrections.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            unused ->
                new CorrectionPage(
                    page.earliestPosition(),
                    page.endPosition(),
                    page.isLost(),
                    page.startPosition(),
                    page.nextPosition(),
                    corrections.stream().map(CompletableFuture::join).toList()));
  }

  /** The text stays null if its record has expired, or its chunk is lost. */
  private CompletableFuture<Correction> addText(Correction correction) {
    if (correction.text() != null) {
      return completedFuture(correction);
    }
    return shards
        .read(correction.shard(), correction.offset(), 1, Duration.ZERO)
        .thenApplyAsync(
            records -> {
              ScoredCursor record = records.openCursor();
              return record.next() && !record.isLost()
                  ? correction.withCommit(
                      correction.correctionId(),
                      correction.correctedMs(),
                      record.getMessage().getText().toString())
                  : correction;
            })
        .exceptionallyCompose(
            failure ->
                Failures.unwrapFailure(failure) instanceof OffsetExpiredException
                    ? completedFuture(correction)
                    : failedFuture(failure));
  }
}
