package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.Receipt;
import dev.headstart.broker.shard.Registration;
import dev.headstart.broker.shard.Registration.Outcome;
import dev.headstart.broker.shard.RequestIds;
import dev.headstart.broker.shard.ShardBlock;
import java.io.IOException;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Applies a {@link ShardCommand.CombinedAppend} (journal/combined-requests.md). Confined to the
 * apply thread.
 *
 * <p>It acts as each member's {@code Register}, followed by either every member's {@code Append} or
 * none. Separate commands reach the same states, when a broker fails between the two. So a member
 * of a command that was not applied continues with the separate commands, and gets their errors.
 */
final class CombinedApplier {
  private static final Registration NOT_APPLIED = new Registration(Outcome.INCOMPLETE, -1);

  /** Members that arrived within this time share the earliest one's time, and so one range. */
  private static final int ARRIVAL_RESOLUTION_MS = 10;

  private final ProducerState producers;
  private final ProducerActivity activity;
  private final ArrivalTimes arrivalTimes;

  CombinedApplier(ProducerState producers, ProducerActivity activity, ArrivalTimes arrivalTimes) {
    this.producers = producers;
    this.activity = activity;
    this.arrivalTimes = arrivalTimes;
  }

  /** The result is accepted if every member is saved. Its receipt is that of each registration. */
  Registration applyCommand(ShardCommand.CombinedAppend command, LogEntry entry, long nowMs)
      throws IOException {
    if (!canShareOneResult(command)) {
      return NOT_APPLIED;
    }
    Registration shared = null;
    for (CombinedMember member : command.members()) {
      BatchAttempt attempt = member.attempt();
      if (attempt != null) {
        Registration registration = producers.registerBatch(attempt, entry);
        if (!registration.isAccepted()) {
          return NOT_APPLIED;
        }
        activity.addRegistration(attempt, nowMs);
        if (registration.receipt().keyRules() != attempt.keyRules()
            || (shared != null && !isSameRegistration(shared, registration))) {
          return NOT_APPLIED;
        }
        // A later receipt knows of later evictions, as that of a retry would.
        shared = registration;
      }
    }
    Registration result = shared == null ? new Registration(Outcome.NEW, -1) : shared;
    return appendMembers(command, result.receipt(), entry) ? result : NOT_APPLIED;
  }

  /** A batch that was refused before needs the time of that in its own receipt and offsets. */
  private boolean canShareOneResult(ShardCommand.CombinedAppend command) {
    Set<String> producerIds = new HashSet<>(2 * command.members().size());
    long messageCount = 0;
    int requestCount = 0;
    for (CombinedMember member : command.members()) {
      BatchAttempt attempt = member.attempt();
      boolean wasRefused =
          attempt == null
              ? member.receipt().refusedMs() != 0
              : attempt.summary().refusedMs() != 0 || activity.findRefusalMs(attempt.id()) != 0;
      if (wasRefused || !producerIds.add(member.batch().producer())) {
        return false;
      }
      messageCount += member.messageCount();
      requestCount += RequestIds.isRequest(member.batch().producer()) ? 1 : 0;
    }
    // A receipt describes the evictions of one table.
    return (requestCount == 0 || requestCount == command.members().size())
        && messageCount == ShardBlock.countMessages(command.chunks());
  }

  private static boolean isSameRegistration(Registration first, Registration second) {
    return first.outcome() == second.outcome()
        && first.receipt().keyRules() == second.receipt().keyRules()
        && first.receipt().timeMs() == second.receipt().timeMs();
  }

  /** Returns whether all members were new, or all were saved already. */
  private boolean appendMembers(
      ShardCommand.CombinedAppend command, Receipt sharedReceipt, LogEntry entry)
      throws IOException {
    List<ShardCommand.Append> appends =
        command.members().stream()
            .filter(member -> member.messageCount() > 0)
            .map(
                member ->
                    new ShardCommand.Append(
                        member.batch(),
                        List.of(),
                        member.attempt() == null ? member.receipt() : sharedReceipt))
            .toList();
    Set<Outcome> outcomes = EnumSet.noneOf(Outcome.class);
    for (ShardCommand.Append append : appends) {
      outcomes.add(producers.predictAppend(append));
    }
    if (!outcomes.equals(EnumSet.of(Outcome.NEW))) {
      return outcomes.isEmpty() || outcomes.equals(EnumSet.of(Outcome.RETRY));
    }
    // The first member's append writes the shared chunks, and the others only their rows.
    List<ShardBlock.Chunk> chunks = command.chunks();
    for (ShardCommand.Append append : appends) {
      Outcome outcome = producers.appendBlock(append.withChunks(chunks), entry).outcome();
      if (outcome != Outcome.NEW) {
        throw new IllegalStateException(append.batch() + " was predicted new, but is " + outcome);
      }
      chunks = List.of();
    }
    return true;
  }

  /** Gives the messages from {@code firstOffset} on their members' times of arrival. */
  void addArrivals(ShardCommand.CombinedAppend command, long firstOffset, long firstArrivalMs) {
    long startOffset = firstOffset;
    long endOffset = firstOffset;
    int lagMs = 0;
    for (CombinedMember member : command.members()) {
      if (member.arrivalLagMs() < lagMs || member.arrivalLagMs() - lagMs >= ARRIVAL_RESOLUTION_MS) {
        arrivalTimes.addRange(startOffset, endOffset, firstArrivalMs + lagMs);
        startOffset = endOffset;
        lagMs = member.arrivalLagMs();
      }
      endOffset += member.messageCount();
    }
    arrivalTimes.addRange(startOffset, endOffset, firstArrivalMs + lagMs);
  }
}
