package dev.headstart.broker.dispatch;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.core.io.DurableFiles;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides which messages cannot be scored.
 *
 * <p>A text becomes a suspect when a worker fails, exits or stalls while scoring it alone. One
 * message with that text is then probed on other workers, and all its copies are withheld. A score
 * clears the text. Failures on three different workers quarantine it. Failures on every worker of a
 * smaller fleet, which could otherwise never advance, fail only the withheld copies. A stall is not
 * a failure.
 *
 * <p>An exit counts only on the probed message. Many workers score copies of a popular text at any
 * moment, so a lost machine or connection would otherwise be enough to quarantine it.
 */
final class PoisonTracker {
  private static final int MAX_FAILED_WORKERS = 3;
  private static final int FILTER_MASK = (1 << 20) - 1;

  private static final class Suspect {
    final Segment segment;
    final int index;
    final Set<String> failedWorkerIds = new HashSet<>();
    final Map<Segment, BitSet> withheldIndexes = new LinkedHashMap<>();

    boolean endedWorker;

    Suspect(Segment segment, int index) {
      this.segment = segment;
      this.index = index;
    }

    boolean isProbedMessage(Segment source, int sourceIndex) {
      return segment.equals(source) && index == sourceIndex;
    }

    void withholdMessage(Segment source, int sourceIndex) {
      withheldIndexes.computeIfAbsent(source, unused -> new BitSet()).set(sourceIndex);
    }
  }

  private final Map<String, Suspect> suspects = new LinkedHashMap<>();
  private final Quarantine quarantine = new Quarantine();

  /** Has a bit set for the checksum of each listed text, so that other texts are not decoded. */
  private final BitSet checksumFilter = new BitSet();

  private final WorkerRegistry workers;
  private final RetryQueue retries;
  private final Consumer<String> quarantineListener;
  private long failedMessages;

  PoisonTracker(WorkerRegistry workers, RetryQueue retries, Consumer<String> quarantineListener) {
    this.workers = workers;
    this.retries = retries;
    this.quarantineListener = quarantineListener;
  }

  long getFailedMessages() {
    return failedMessages;
  }

  /** Returns {@code task} without its quarantined and its suspected messages. */
  Task screenTask(Task task) {
    if (checksumFilter.isEmpty() || task.kind() == Task.Kind.PROBE) {
      return task;
    }
    return task.filterIndexes(index -> !interceptMessage(task.segment(), index));
  }

  /** Makes the message's text a suspect, unless the message already has a result. */
  void suspectMessage(Segment segment, int index) {
    if (!segment.isResolved(index) && !interceptMessage(segment, index)) {
      String text = segment.texts.getText(index);
      Suspect suspect = new Suspect(segment, index);
      suspect.withholdMessage(segment, index);
      suspects.put(text, suspect);
      addToFilter(text);
      retries.addTask(new Task(segment, new int[] {index}, Task.Kind.PROBE));
    }
  }

  void recordFailure(Segment segment, int index, String workerId, boolean exited) {
    suspectMessage(segment, index);
    Suspect suspect = suspects.get(segment.texts.getText(index));
    if (suspect != null && (!exited || suspect.isProbedMessage(segment, index))) {
      suspect.failedWorkerIds.add(workerId);
      suspect.endedWorker |= exited;
    }
  }

  /** A worker that connects again has not exited, so its disconnection was no failure. */
  void retractFailures(String workerId) {
    suspects.values().forEach(suspect -> suspect.failedWorkerIds.remove(workerId));
  }

  /** Returns null while no eligible worker is free, or enough workers are scoring the message. */
  @Nullable WorkerSession findProbeWorker(Task probe) {
    int index = probe.indexes()[0];
    Suspect suspect = suspects.get(probe.segment().texts.getText(index));
    Set<String> failedWorkerIds = suspect == null ? Set.of() : suspect.failedWorkerIds;
    long runningCount =
        probe.segment().attempts.stream()
            .filter(attempt -> attempt.announcedIndex == index)
            .count();
    return failedWorkerIds.size() + runningCount < MAX_FAILED_WORKERS
        ? workers.findAvailable(failedWorkerIds)
        : null;
  }

  void quarantineText(String text, long nowMs) {
    quarantine.addText(text, nowMs);
    addToFilter(text);
  }

  /** Clears or quarantines each suspect that has a verdict, and queues its withheld copies. */
  void resolveSuspects(long nowMs) {
    suspects.entrySet().removeIf(entry -> resolveSuspect(entry.getKey(), entry.getValue(), nowMs));
  }

  /** Ends expired quarantines, and removes the bits of texts that are no longer listed. */
  void rebuildFilter(long nowMs) {
    quarantine.evictTexts(nowMs);
    checksumFilter.clear();
    quarantine.getTexts().forEach(this::addToFilter);
    suspects.keySet().forEach(this::addToFilter);
  }

  private boolean resolveSuspect(String text, Suspect suspect, long nowMs) {
    boolean cleared = suspect.segment.isResolved(suspect.index);
    if (cleared) {
      if (!Float.isNaN(suspect.segment.scores[suspect.index])) {
        suspect.failedWorkerIds.stream()
            .map(workers::findById)
            .filter(Objects::nonNull)
            .forEach(worker -> worker.spuriousFailures++);
      }
    } else if (suspect.failedWorkerIds.size() >= MAX_FAILED_WORKERS) {
      quarantineText(text, nowMs);
      if (suspect.endedWorker) {
        quarantineListener.accept(text);
      }
    } else if (!quarantine.containsText(text) && !hasFailedEverywhere(suspect)) {
      return false;
    }
    suspect.withheldIndexes.forEach(
        (segment, indexes) -> {
          if (!cleared) {
            indexes.stream().forEach(index -> failMessage(segment, index));
          } else {
            retries.addTask(new Task(segment, indexes.stream().toArray(), Task.Kind.BATCH));
          }
        });
    return true;
  }

  private boolean hasFailedEverywhere(Suspect suspect) {
    Set<String> connectedIds = workers.getWorkerIds();
    return !connectedIds.isEmpty() && suspect.failedWorkerIds.containsAll(connectedIds);
  }

  /** Fails a quarantined message or withholds a suspected one; returns false for any other. */
  private boolean interceptMessage(Segment segment, int index) {
    if (!checksumFilter.get(segment.texts.computeChecksum(index) & FILTER_MASK)) {
      return false;
    }
    String text = segment.texts.getText(index);
    if (quarantine.containsText(text)) {
      failMessage(segment, index);
      return true;
    }
    Suspect suspect = suspects.get(text);
    if (suspect != null) {
      suspect.withholdMessage(segment, index);
    }
    return suspect != null;
  }

  private void failMessage(Segment segment, int index) {
    if (segment.resolveMessage(index, Float.NaN)) {
      failedMessages++;
    }
  }

  private void addToFilter(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    checksumFilter.set(DurableFiles.computeChecksum(bytes, 0, bytes.length) & FILTER_MASK);
  }
}
