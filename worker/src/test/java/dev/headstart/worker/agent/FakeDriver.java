package dev.headstart.worker.agent;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.control.TierSettings;
import dev.headstart.worker.process.WorkerDirective;
import dev.headstart.worker.process.WorkerStatus;
import dev.headstart.worker.provision.CallFailure;
import dev.headstart.worker.provision.WorkerDriver;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Workers in memory that obey directives at once, unless they are suspended or silent. */
final class FakeDriver implements WorkerDriver {
  final List<String> calls = new ArrayList<>();
  final Map<String, WorkerDirective> workers = new LinkedHashMap<>();
  final Set<String> silentIds = new HashSet<>();
  final Set<String> failingVerbs = new HashSet<>();

  /** Calls that start with one of these stay unfinished, as if they were being retried. */
  final Set<String> retriedCalls = new HashSet<>();

  Predicate<String> isListed = workerId -> true;
  boolean throttled;

  /** Unfinished calls report no failure, as before the timeout of their first attempt. */
  boolean attemptsHang;

  boolean stopsSuspendedWorkers = true;
  boolean brokersReachable = true;
  boolean trafficPresent = true;

  private record Call(String text, Runnable effect, CompletableFuture<Void> completion) {}

  private final Map<String, Call> latestCalls = new LinkedHashMap<>();

  void reportStatuses(AgentCore core, long nowMs) {
    latestCalls.values().forEach(this::attemptCall);
    workers.forEach(
        (id, directive) -> {
          if (!silentIds.contains(id)) {
            core.onWorkerStatus(
                id,
                new WorkerStatus(
                    directive.sequence(),
                    directive.active() && brokersReachable,
                    trafficPresent && directive.sequence() > 0),
                nowMs);
          }
        });
  }

  @Override
  public CompletableFuture<Void> launch(String workerId) {
    return recordCall(
        "launch", workerId, () -> workers.put(workerId, new WorkerDirective(0, false)));
  }

  @Override
  public CompletableFuture<Void> suspend(String workerId, TierSettings tier) {
    assertThat(workers.get(workerId).active()).as("active at suspension").isFalse();
    return recordCall(
        "suspend", workerId, stopsSuspendedWorkers ? () -> silentIds.add(workerId) : () -> {});
  }

  @Override
  public Set<String> getInitialWorkerIds() {
    return Set.copyOf(workers.keySet());
  }

  @Override
  public boolean stopsSuspendedWorkers() {
    return stopsSuspendedWorkers;
  }

  @Override
  public CompletableFuture<Void> resume(String workerId, TierSettings tier) {
    return recordCall("resume", workerId, () -> silentIds.remove(workerId));
  }

  @Override
  public CompletableFuture<Void> terminate(String workerId) {
    return recordCall("terminate", workerId, () -> workers.remove(workerId));
  }

  @Override
  public CompletableFuture<Set<String>> list() {
    return CompletableFuture.completedFuture(
        workers.keySet().stream().filter(isListed).collect(Collectors.toSet()));
  }

  @Override
  public Optional<CallFailure> findCallFailure(String workerId) {
    return attemptsHang || latestCalls.get(workerId).completion().isDone()
        ? Optional.empty()
        : Optional.of(new CallFailure("no capacity", throttled));
  }

  @Override
  public boolean cancelQueuedCall(String workerId) {
    return latestCalls.get(workerId).completion().cancel(false);
  }

  @Override
  public void sendDirective(String workerId, WorkerDirective directive) {
    if (!silentIds.contains(workerId)) {
      workers.replace(workerId, directive);
    }
  }

  @Override
  public void close() {}

  private CompletableFuture<Void> recordCall(String verb, String workerId, Runnable effect) {
    calls.add(verb + " " + workerId);
    if (failingVerbs.contains(verb)) {
      return CompletableFuture.failedFuture(new IOException(verb + " failed"));
    }
    Call call = new Call(verb + " " + workerId, effect, new CompletableFuture<>());
    latestCalls.put(workerId, call);
    attemptCall(call);
    return call.completion();
  }

  private void attemptCall(Call call) {
    if (retriedCalls.stream().noneMatch(call.text()::startsWith)
        && call.completion().complete(null)) {
      call.effect().run();
    }
  }
}
