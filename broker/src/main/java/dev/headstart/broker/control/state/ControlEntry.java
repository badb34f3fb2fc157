package dev.headstart.broker.control.state;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.headstart.autoscaler.RuntimeSettings;
import dev.headstart.broker.shard.SettingVersion;
import dev.headstart.core.config.TenantSettings;
import dev.headstart.core.control.ScalingDecision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One entry of the control log. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(value = ControlEntry.Proposal.class, name = "proposal"),
  @JsonSubTypes.Type(value = ControlEntry.AddEvent.class, name = "add_event"),
  @JsonSubTypes.Type(value = ControlEntry.SetCeiling.class, name = "set_ceiling"),
  @JsonSubTypes.Type(value = ControlEntry.SetSchedule.class, name = "set_schedule"),
  @JsonSubTypes.Type(value = ControlEntry.SetPin.class, name = "set_pin"),
  @JsonSubTypes.Type(value = ControlEntry.SetRetention.class, name = "set_retention"),
  @JsonSubTypes.Type(value = ControlEntry.SetCalibration.class, name = "set_calibration"),
  @JsonSubTypes.Type(value = ControlEntry.SetTenants.class, name = "set_tenants"),
  @JsonSubTypes.Type(value = ControlEntry.RecordTenants.class, name = "record_tenants"),
  @JsonSubTypes.Type(value = ControlEntry.ResetLearned.class, name = "reset_learned"),
  @JsonSubTypes.Type(value = ControlEntry.RaiseTermBase.class, name = "raise_term_base"),
  @JsonSubTypes.Type(value = ControlEntry.VersionedRequest.class, name = "versioned_request")
})
public sealed interface ControlEntry {
  /**
   * A controller's decision. It takes effect only if it was appended in the term {@code epoch} and
   * the state is still at {@code baseVersion}. A controller can therefore decide again after an
   * append with an unknown outcome: at most one of the two proposals takes effect.
   *
   * @param decisions the explanations; their index is assigned when the entry is applied
   */
  record Proposal(
      long epoch,
      long baseVersion,
      FleetChange change,
      List<ScalingDecision> decisions,
      ControllerCheckpoint checkpoint)
      implements ControlEntry {}

  /**
   * A request as a broker submits it. A copy can reach the log at any later time, and then changes
   * nothing if the request, or a later change of the same setting, has taken effect.
   *
   * @param baseRequestCount how many requests had taken effect before the first copy was sent
   */
  record VersionedRequest(SettingVersion version, long baseRequestCount, Request request)
      implements ControlEntry {}

  /** A change with a random {@code requestId}. Format version 1 stored it without a version. */
  sealed interface Request extends ControlEntry {
    long requestId();
  }

  /** Records a match event. */
  record AddEvent(long requestId, RecordedEvent event) implements Request {}

  /** Overrides the configured ceiling, or restores it if {@code ceiling} is null. */
  record SetCeiling(long requestId, @Nullable Double ceiling) implements Request {}

  /** Replaces the fixture schedule. */
  record SetSchedule(long requestId, List<RuntimeSettings.Fixture> fixtures) implements Request {}

  /** Replaces the pinned minimum fleet, or removes it if {@code pin} is null. */
  record SetPin(long requestId, RuntimeSettings.@Nullable Pin pin) implements Request {}

  /** Overrides the configured retention, or restores it if {@code retentionMs} is 0. */
  record SetRetention(long requestId, long retentionMs) implements Request {}

  /** Overrides keys of the {@code autoscaler} section, or restores them if {@code yaml} is null. */
  record SetCalibration(long requestId, @Nullable String yaml) implements Request {}

  /**
   * Makes every later {@link SettingVersion} exceed those of a backup, which end at {@code term}.
   */
  record RaiseTermBase(long requestId, long term) implements Request {}

  /** Overrides the configured tenants or restores them, as {@code tenants} says. */
  record SetTenants(long requestId, @Nullable TenantSettings tenants) implements Request {}

  /** Records a change of the configured tenants. It has no effect while they are overridden. */
  record RecordTenants(long requestId, TenantSettings tenants) implements Request {}

  /** Discards the autoscaler's learned values. */
  record ResetLearned(long requestId) implements Request {}
}
