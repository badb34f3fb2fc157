package dev.headstart.broker.control.state;

import dev.headstart.autoscaler.RuntimeSettings;
import dev.headstart.broker.shard.RetentionOverride;
import dev.headstart.broker.shard.SettingVersion;
import dev.headstart.core.config.TenantSettings;
import dev.headstart.core.control.LogPosition;
import dev.headstart.core.control.ScalingDecision;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of the control group: an immutable, deterministic function of the log.
 *
 * @param position the last entry that took effect
 * @param version the number of proposals that took effect
 * @param earlierEvents the latest events that have left {@code events} and are not ignored, so that
 *     a feed of ignored events displaces no goal or cancellation
 * @param requestIds the latest requests, whose retries are ignored
 * @param retentionOverrideMs the retention that was set at run time, or 0
 * @param settingVersions the version of each setting that has been changed, by name
 */
public record ControlState(
    LogPosition position,
    long version,
    FleetIntent fleet,
    ControllerCheckpoint checkpoint,
    RecentItems<ScalingDecision> decisions,
    RuntimeSettings settings,
    RecentItems<RecordedEvent> events,
    RecentItems<RecordedEvent> earlierEvents,
    RecentItems<Long> requestIds,
    long retentionOverrideMs,
    Map<String, SettingVersion> settingVersions) {
  public static final int MAX_DECISIONS = 2000;
  static final int MAX_EVENTS = 1000;
  private static final int MAX_REQUEST_IDS = 1000;
  private static final String TERM_BASE_NAME = "term_base";
  private static final Map<Class<?>, String> SETTING_NAMES =
      Map.of(
          ControlEntry.SetCeiling.class,
          "ceiling",
          ControlEntry.SetSchedule.class,
          "schedule",
          ControlEntry.SetPin.class,
          "pin",
          ControlEntry.SetRetention.class,
          "retention",
          ControlEntry.SetCalibration.class,
          "calibration",
          ControlEntry.SetTenants.class,
          "tenants");

  public static final ControlState INITIAL =
      new ControlState(
          LogPosition.ORIGIN,
          0,
          FleetIntent.EMPTY,
          ControllerCheckpoint.INITIAL,
          RecentItems.createEmpty(),
          RuntimeSettings.NONE,
          RecentItems.createEmpty(),
          RecentItems.createEmpty(),
          RecentItems.createEmpty(),
          0,
          Map.of());

  public ControlState {
    settingVersions = Objects.requireNonNullElse(settingVersions, Map.of()); // Format version 1.
    earlierEvents =
        Objects.requireNonNullElse(earlierEvents, RecentItems.createEmpty()); // Up to 3.
  }

  /** Returns {@code earlierEvents} and then {@code events}. */
  public Stream<RecordedEvent> streamKnownEvents() {
    return Stream.concat(earlierEvents.items().stream(), events.items().stream());
  }

  public RetentionOverride getRetention() {
    return new RetentionOverride(retentionOverrideMs, getSettingVersion("retention"));
  }

  /** Returns what a {@link SettingVersion} adds to the leader's term. A restore raises it. */
  public long computeTermBase() {
    return getSettingVersion(TERM_BASE_NAME).term();
  }

  /** Returns whether the request is among the latest that were applied or superseded. */
  public boolean hasRequest(long requestId) {
    return requestIds.items().contains(requestId);
  }

  /**
   * Returns the state after {@code entry}. A stale proposal or repeated request changes nothing.
   */
  public ControlState applyEntry(ControlEntry entry, LogPosition entryPosition) {
    if (entry instanceof ControlEntry.Proposal proposal) {
      return applyProposal(proposal, entryPosition);
    } else if (entry instanceof ControlEntry.VersionedRequest versioned) {
      // Beyond this bound, requestIds may no longer hold the id of an earlier copy.
      return requestIds.totalCount() - versioned.baseRequestCount() > MAX_REQUEST_IDS
          ? this
          : applyRequest(versioned.request(), versioned.version(), entryPosition);
    }
    return applyRequest((ControlEntry.Request) entry, SettingVersion.INITIAL, entryPosition);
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
        earlierEvents,
        requestIds,
        retentionOverrideMs,
        settingVersions);
  }

  private boolean hasDuplicate(RecordedEvent added) {
    return streamKnownEvents().anyMatch(added::isDuplicateOf);
  }

  private SettingVersion getSettingVersion(String name) {
    return settingVersions.getOrDefault(name, SettingVersion.INITIAL);
  }

  private @Nullable TenantSettings applyTenants(ControlEntry.@Nullable Request request) {
    TenantSettings tenants = settings.tenants();
    if (request instanceof ControlEntry.RecordTenants recorded
        && (tenants == null || !tenants.overridden())) {
      return recorded.tenants();
    }
    return request instanceof ControlEntry.SetTenants change ? change.tenants() : tenants;
  }

  private ControlState applyRequest(
      ControlEntry.Request submitted, SettingVersion requestVersion, LogPosition entryPosition) {
    if (hasRequest(submitted.requestId())) {
      return this;
    }
    String settingName = SETTING_NAMES.get(submitted.getClass());
    boolean isSuperseded =
        settingName != null && getSettingVersion(settingName).isAfter(requestVersion);
    ControlEntry.Request request = isSuperseded ? null : submitted;
    Map<String, SettingVersion> nextVersions = new TreeMap<>(settingVersions);
    if (settingName != null && !isSuperseded) {
      nextVersions.put(settingName, requestVersion);
    }
    if (request instanceof ControlEntry.RaiseTermBase raise && raise.term() > computeTermBase()) {
      nextVersions.put(TERM_BASE_NAME, new SettingVersion(raise.term(), 0));
    }
    RuntimeSettings nextSettings =
        new RuntimeSettings(
            request instanceof ControlEntry.SetCeiling change
                ? change.ceiling()
                : settings.ceiling(),
            request instanceof ControlEntry.SetSchedule change
                ? change.fixtures()
                : settings.fixtures(),
            request instanceof ControlEntry.SetPin change ? change.pin() : settings.pin(),
            request instanceof ControlEntry.SetCalibration change
                ? change.yaml()
                : settings.calibration(),
            settings.resetId() + (request instanceof ControlEntry.ResetLearned ? 1 : 0),
            applyTenants(request));
    List<RecordedEvent> addedEvents =
        request instanceof ControlEntry.AddEvent added && !hasDuplicate(added.event())
            ? List.of(added.event())
            : List.of();
    List<RecordedEvent> displacedEvents =
        events.items().stream()
            .limit(Math.max(0, events.items().size() + addedEvents.size() - MAX_EVENTS))
            .filter(RecordedEvent::retained)
            .toList();
    return new ControlState(
        entryPosition,
        version,
        fleet,
        checkpoint,
        decisions,
        nextSettings,
        events.appendItems(addedEvents, MAX_EVENTS),
        earlierEvents.appendItems(displacedEvents, MAX_EVENTS),
        requestIds.appendItems(List.of(submitted.requestId()), MAX_REQUEST_IDS),
        request instanceof ControlEntry.SetRetention change
            ? change.retentionMs()
            : retentionOverrideMs,
        nextVersions);
  }
}
