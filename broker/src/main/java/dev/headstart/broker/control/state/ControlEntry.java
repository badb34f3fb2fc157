package dev.headstart.broker.control.state;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.headstart.autoscaler.RuntimeSettings;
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
  @JsonSubTypes.Type(value = ControlEntry.SetPin.class, name = "set_pin")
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

  /** An entry that any broker submits, and retries with the same random {@code requestId}. */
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
}
