package dev.headstart.worker.agent;

import dev.headstart.worker.process.WorkerDirective;
import dev.headstart.worker.process.WorkerStatus;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The directives that an agent sends to one worker, and the statuses that answer them. Not
 * thread-safe.
 */
final class DirectiveChannel {
  private final Consumer<WorkerDirective> sender;
  private WorkerDirective directive = new WorkerDirective(0, false);
  private @Nullable WorkerStatus status;

  /** {@code sender} may lose a directive. */
  DirectiveChannel(Consumer<WorkerDirective> sender) {
    this.sender = sender;
  }

  void sendDirective(boolean active) {
    directive = new WorkerDirective(directive.sequence() + 1, active);
    sender.accept(directive);
  }

  /** If {@code reported} answers another directive, resends the latest and returns false. */
  boolean acceptStatus(WorkerStatus reported) {
    if (reported.sequence() != directive.sequence()) {
      sender.accept(directive);
      return false;
    }
    status = reported;
    return true;
  }

  boolean hasStatus() {
    return status != null;
  }

  Optional<Integer> findMaxVersion() {
    return Optional.ofNullable(status).map(WorkerStatus::maxVersion);
  }

  boolean hasScoredLiveTask() {
    return status != null && status.scoredLiveTask();
  }

  boolean isDirectiveActive() {
    return directive.active();
  }

  boolean isDirectiveApplied() {
    return status != null && status.sequence() == directive.sequence();
  }

  boolean isAssigned() {
    return status != null && status.assigned() && isDirectiveApplied() && directive.active();
  }
}
