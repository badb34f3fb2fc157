package dev.headstart.broker.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.broker.shard.ShardUnavailableException;
import dev.headstart.core.InvalidInputException;
import dev.headstart.replication.GroupId;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class LeaderRetrierTest {
  private record Attempt(int brokerId, CompletableFuture<String> response) {}

  private final List<Attempt> attempts = new ArrayList<>();
  private Integer leaderId = 0;
  private long nowNs;
  private final LeaderRetrier retrier =
      new LeaderRetrier(
          group -> Optional.ofNullable(leaderId), () -> nowNs, ShardUnavailableException::new);

  @Test
  void leavesAFrozenLeaderAsSoonAsItsSuccessorIsKnown() {
    CompletableFuture<String> result = startCall();
    advanceClock(300);
    assertThat(attempts).hasSize(1);
    leaderId = 2;
    advanceClock(1);
    assertThat(attempts).map(Attempt::brokerId).containsExactly(0, 2);

    attempts.get(0).response().completeExceptionally(new IOException("closed"));
    advanceClock(100);
    assertThat(attempts).hasSize(2);
    attempts.get(1).response().complete("saved");
    assertThat(result).isCompletedWithValue("saved");
  }

  @Test
  void buffersDuringAnElectionAndRetriesAFailedAttempt() {
    leaderId = null;
    CompletableFuture<String> result = startCall();
    advanceClock(500);
    assertThat(attempts).isEmpty();
    leaderId = 1;
    advanceClock(10);
    attempts.get(0).response().completeExceptionally(new IOException("not ready"));
    advanceClock(10);
    assertThat(attempts).hasSize(1);
    advanceClock(20);
    attempts.get(1).response().complete("saved");
    assertThat(result).isCompletedWithValue("saved");
  }

  @Test
  void sendsNothingAfterTheTimeoutEvenIfTheProcessWasPaused() {
    CompletableFuture<String> result = startCall();
    attempts.get(0).response().completeExceptionally(new IOException("connection refused"));
    leaderId = 1;
    advanceClock(90_000);
    assertThat(attempts).hasSize(1);
    assertThatThrownBy(() -> result.getNow(""))
        .hasCauseInstanceOf(ShardUnavailableException.class)
        .hasMessageContaining("connection refused");
  }

  @Test
  void reportsADelayOnceForAFailureAndWhileACallIsSlow() {
    AtomicInteger reportCount = new AtomicInteger();
    retrier.setDelayListener(reportCount::incrementAndGet);
    CompletableFuture<String> result = startCall();
    assertThat(retrier.checkCalls()).isFalse();

    attempts.get(0).response().completeExceptionally(new IOException("closed"));
    assertThat(reportCount).hasValue(1);
    leaderId = null;
    assertThat(retrier.checkCalls()).isTrue();
    leaderId = 1;
    advanceClock(100);
    assertThat(retrier.checkCalls()).as("the second attempt is unanswered").isTrue();
    assertThat(reportCount).hasValue(1);

    attempts.get(1).response().complete("saved");
    assertThat(result).isCompleted();
    assertThat(retrier.checkCalls()).isFalse();
  }

  @Test
  void invalidInputIsNotRetried() {
    CompletableFuture<String> result = startCall();
    attempts.get(0).response().completeExceptionally(new InvalidInputException("no such match"));
    advanceClock(100);
    assertThat(attempts).hasSize(1);
    assertThatThrownBy(() -> result.getNow("")).hasCauseInstanceOf(InvalidInputException.class);
  }

  @Test
  void refusalFailsPendingAndNewCalls() {
    CompletableFuture<String> pending = startCall();
    retrier.setRefusalReason("partitioned");
    advanceClock(1);
    assertThat(pending).isCompletedExceptionally();
    assertThat(startCall()).isCompletedExceptionally();
    retrier.setRefusalReason(null);
    assertThat(startCall()).isNotDone();
  }

  private CompletableFuture<String> startCall() {
    return retrier.call(
        GroupId.ofShard(0),
        Duration.ofSeconds(3),
        brokerId -> {
          Attempt attempt = new Attempt(brokerId, new CompletableFuture<>());
          attempts.add(attempt);
          return attempt.response();
        });
  }

  private void advanceClock(long elapsedMs) {
    nowNs += TimeUnit.MILLISECONDS.toNanos(elapsedMs);
    retrier.checkCalls();
  }
}
