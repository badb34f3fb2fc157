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
   * @param listedIds every worker in the provisioner's answer
   */
  record Inventory(Set<String> orphanIds, Set<String> listedIds) {}

  private final Provisioner provisioner;
  private @Nullable CompletableFuture<Set<String>> listing;
  private Set<String> managedAtRequest = Set.of();

  private long nextRequestMs = Long.MIN_VALUE;

  InventoryPoller(Provisioner provisioner) {
    this.provisioner = provisioner;
  }

  /** Starts a listing when one is due, and returns its result when one has completed. */
  Optional<Inventory> pollInventory(Set<String> managedIds, long nowMs) {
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
    return Optional.of(new Inventory(orphanIds, listed));
  }
}
