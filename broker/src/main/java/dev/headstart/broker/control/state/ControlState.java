package dev.headstart.broker.control.state;

import dev.headstart.autoscaler.RuntimeSettings;
import dev.headstart.core.control.LogPosition;
import dev.headstart.core.control.ScalingDecision;
import java.util.List;

/**
 * The replicated state of the control group: an immutable, deterministic function of the log.
 *
 * @param position the last entry that took effect
 * @param version the number of proposals that took effect
 * @param requestIds the latest requests, whose retries are ignored
 */
public record ControlState(
    LogPosition position,
    long version,
    FleetIntent fleet,
    ControllerCheckpoint checkpoint,
    RecentItems<ScalingDecision> decisions,
    RuntimeSettings settings,
    RecentItems<RecordedEvent> events,
    RecentItems<Long> requestIds) {
  public static final int MAX_DECISIONS = 2000;
  static final int MAX_EVENTS = 1000;
  private static final int MAX_REQUEST_IDS = 1000;

  public static final ControlState INITIAL =
      new ControlState(
          LogPosition.ORIGIN,
          0,
          FleetIntent.EMPTY,
          ControllerCheckpoint.INITIAL,
          RecentItems.createEmpty(),
          RuntimeSettings.NONE,
          RecentItems.createEmpty(),
          RecentItems.createEmpty());

  /**
   * Returns the state after {@code entry}. A stale proposal or repeated request changes nothing.
   */
  public ControlState applyEntry(ControlEntry entry, LogPosition entryPosition) {
    return entry instanceof ControlEntry.Proposal proposal
        ? applyProposal(proposal, entryPosition)
        : applyRequest((ControlEntry.Request) entry, entryPosition);
  }

  private ControlState applyProposal(ControlEntry.Proposal proposal, LogPosition entryPosition) {
    if (proposal.epoch() != entryPosition.term() || proposal.baseVersion() != version) {
      return this;
    }
    List<ScalingDecision> indexed =
        proposal.decisions().stream()
            .map(decision -> decision.withIndex(entryPosition.index()))
            .toList();
    return new ControlState(
        entryPosition,
        version + 1,
        fleet.applyChange(proposal.change(), entryPosition),
        proposal.checkpoint(),
        decisions.appendItems(indexed, MAX_DECISIONS),
        settings,
        events,
        requestIds);
  }

  private ControlState applyRequest(ControlEntry.Request request, LogPosition entryPosition) {
    if (requestIds.items().contains(request.requestId())) {
      return this;
    }
    RuntimeSettings nextSettings =
        new RuntimeSettings(
            request instanceof ControlEntry.SetCeiling change
                ? change.ceiling()
                : settings.ceiling(),
            request instanceof ControlEntry.SetSchedule change
                ? change.fixtures()
                : settings.fixtures(),
            request instanceof ControlEntry.SetPin change ? change.pin() : settings.pin());
    List<RecordedEvent> addedEvents =
        request instanceof ControlEntry.AddEvent added ? List.of(added.event()) : List.of();
    return new ControlState(
        entryPosition,
        version,
        fleet,
        checkpoint,
        decisions,
        nextSettings,
        events.appendItems(addedEvents, MAX_EVENTS),
        requestIds.appendItems(List.of(request.requestId()), MAX_REQUEST_IDS));
  }
}
