package dev.headstart.worker.agent;

import dev.headstart.core.control.Provisioner;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Compares the provisioner's list of workers with the agent's own at intervals. */
final class InventoryPoller {
  static final long INTERVAL_MS = 10_000;

  /**
   * @param orphanIds workers that exist and that the agent does not manage
   * @param missingIds managed workers that an earlier list contained and this one lacks
   */
  record Difference(Set<String> orphanIds, Set<String> missingIds) {}

  private final Provisioner provisioner;
  private @Nullable CompletableFuture<Set<String>> listing;
  private Set<String> managedAtRequest = Set.of();
  private Set<String> previouslyListed = Set.of();
  private long nextRequestMs = Long.MIN_VALUE;

  InventoryPoller(Provisioner provisioner) {
    this.provisioner = provisioner;
  }

  /** Starts a listing when one is due, and returns the difference when one has completed. */
  Optional<Difference> pollDifference(Set<String> managedIds, long nowMs) {
    if (listing == null && nowMs >= nextRequestMs) {
      nextRequestMs = nowMs + INTERVAL_MS;
      managedAtRequest = Set.copyOf(managedIds);
      listing = provisioner.list();
    }
    CompletableFuture<Set<String>> completed = listing;
    if (completed == null || !completed.isDone()) {
      return Optional.empty();
    }
    listing = null;
    if (completed.isCompletedExceptionally()) {
      return Optional.empty();
    }
    Set<String> listed = completed.join();
    Set<String> orphanIds = new TreeSet<>(listed);
    orphanIds.removeAll(managedIds);
    orphanIds.removeAll(managedAtRequest);
    // A cloud's list can lag behind a launch, so a worker that was never listed is not missing.
    Set<String> missingIds = new TreeSet<>(previouslyListed);
    missingIds.removeAll(listed);
    missingIds.retainAll(managedIds);
    previouslyListed = listed;
    return Optional.of(new Difference(orphanIds, missingIds));
  }
}
