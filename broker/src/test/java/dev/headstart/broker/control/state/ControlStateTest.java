package dev.headstart.broker.control.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.headstart.autoscaler.RuntimeSettings;
import dev.headstart.broker.shard.RetentionOverride;
import dev.headstart.broker.shard.SettingVersion;
import dev.headstart.core.control.LogPosition;
import dev.headstart.core.control.ScalingDecision;
import dev.headstart.core.control.WorkerIntent;
import dev.headstart.core.control.WorkerTarget;
import dev.headstart.core.io.CorruptDataException;
import dev.headstart.core.message.MatchEvent;
import dev.headstart.core.message.MatchEventType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ControlStateTest {
  private static final FleetChange LAUNCH_TWO =
      new FleetChange(
          List.of("a", "b"), List.of(), List.of(), List.of(), List.of(), Map.of(), "-f");
  private static final ScalingDecision DECISION =
      new ScalingDecision(
          1,
          0,
          5,
          "quiet",
          new ScalingDecision.Actions(2, 0, 0, 0),
          Map.of("ceiling", 9.0),
          List.of(),
          "start");
  private static final List<ControlEntry> ENTRIES =
      List.of(
          createProposal(1, 0),
          createEvent(1),
          createVersioned(1, new ControlEntry.SetCeiling(2, 500.0)),
          new ControlEntry.SetPin(3, new RuntimeSettings.Pin(4, 99)),
          new ControlEntry.SetSchedule(4, List.of(new RuntimeSettings.Fixture("m1", 1, 2, 0))));

  @Test
  void launchesGetIdsFromTheLogPosition() {
    ControlState state =
        ControlState.INITIAL.applyEntry(createProposal(1, 0), new LogPosition(1, 7));

    assertThat(state.fleet().workers()).containsOnlyKeys("w1-7-0-f", "w1-7-1-f");
    assertThat(state.fleet().coldStarts()).isEqualTo(2);
    assertThat(state.decisions().items()).containsExactly(DECISION.withIndex(7));
  }

  @Test
  void secondProposalOnTheSameVersionIsIgnored() {
    ControlState state =
        ControlState.INITIAL.applyEntry(createProposal(1, 0), new LogPosition(1, 1));

    assertThat(state.applyEntry(createProposal(1, 0), new LogPosition(1, 2))).isSameAs(state);
  }

  @Test
  void proposalAppendedInALaterTermIsIgnored() {
    assertThat(ControlState.INITIAL.applyEntry(createProposal(1, 0), new LogPosition(3, 1)))
        .isSameAs(ControlState.INITIAL);
  }

  @Test
  void delayedRetryDoesNotUndoALaterChange() {
    ControlEntry first = new ControlEntry.SetCeiling(1, 100.0);

    assertThat(
            applyEntries(List.of(first, new ControlEntry.SetCeiling(2, 200.0), first))
                .settings()
                .ceiling())
        .isEqualTo(200);
  }

  @Test
  void changeWhoseFirstCopyIsDelayedDoesNotUndoALaterChange() {
    RuntimeSettings later =
        new RuntimeSettings(
            200.0,
            List.of(new RuntimeSettings.Fixture("m1", 1, 2, 0)),
            new RuntimeSettings.Pin(4, 99));

    ControlState state =
        applyEntries(
            List.of(
                createVersioned(5, new ControlEntry.SetCeiling(5, later.ceiling())),
                createVersioned(6, new ControlEntry.SetSchedule(6, later.fixtures())),
                createVersioned(8, new ControlEntry.SetRetention(8, 86_400_000)),
                createVersioned(7, new ControlEntry.SetPin(7, later.pin())),
                createVersioned(1, new ControlEntry.SetCeiling(1, 100.0)),
                createVersioned(2, new ControlEntry.SetSchedule(2, List.of())),
                createVersioned(3, new ControlEntry.SetPin(3, null)),
                createVersioned(4, new ControlEntry.SetRetention(4, 2000))));

    assertThat(state.settings()).isEqualTo(later);
    assertThat(state.retentionOverrideMs()).isEqualTo(86_400_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 999, 1000, 1001})
  void retriedEventIsRecordedOnce(int laterEventCount) {
    ControlEntry event =
        createVersioned(
            1,
            new ControlEntry.AddEvent(
                -1,
                new RecordedEvent(
                    5,
                    new MatchEvent("m2", MatchEventType.GOAL, null),
                    /* stale= */ false,
                    /* retained= */ true)));
    List<ControlEntry> entries = new ArrayList<>(List.of(event));
    IntStream.range(0, laterEventCount).forEach(id -> entries.add(createEvent(id)));
    entries.add(event);

    assertThat(applyEntries(entries).events().totalCount()).isEqualTo(1 + laterEventCount);
  }

  @Test
  void eventIdMayBeReusedOnAnotherDay() {
    MatchEvent goal = new MatchEvent("m1", "goal", null, "1");
    List<ControlEntry> entries = new ArrayList<>();
    for (long timeMs : new long[] {0, 3_600_000, 86_400_000}) {
      entries.add(
          new ControlEntry.AddEvent(
              timeMs, new RecordedEvent(timeMs, goal, /* stale= */ false, /* retained= */ true)));
    }

    assertThat(applyEntries(entries).events().items())
        .extracting(RecordedEvent::timeMs)
        .containsExactly(0L, 86_400_000L);
  }

  @Test
  void snapshotAndEntryInFormatVersion1AreRead() {
    // Both were written by release 0.1.
    String snapshot =
        """
        {"position":{"term":1, "index":1}, "version":0, "fleet":{"workers":{}, "cold_starts":0,
        "resumes":0, "failed_workers":0}, "checkpoint":{"autoscaler":{"warnings":{},
        "bursting":false, "idle_ms":0, "cover_hold_ms":0, "signal_outcomes":[]},
        "cost":{"core_seconds":0.0, "hot":0.0, "starting":0.0, "warm":0.0, "broker":0.0},
        "handled_event_count":0}, "decisions":{"total_count":0, "items":[]},
        "settings":{"ceiling":500.0, "fixtures":[]}, "events":{"total_count":0, "items":[]},
        "request_ids":{"total_count":1, "items":[2]}}
        """;
    String entry = "\1{\"type\":\"set_ceiling\",\"request_id\":3,\"ceiling\":700.0}";

    ControlState state =
        ControlCodec.decodeValue(("\1" + snapshot).getBytes(UTF_8), ControlState.class);

    assertThat(state.settings().ceiling()).isEqualTo(500);
    assertThat(state.getRetention()).isEqualTo(RetentionOverride.NONE);
    ControlEntry change = ControlCodec.decodeValue(entry.getBytes(UTF_8), ControlEntry.class);
    assertThat(state.applyEntry(change, new LogPosition(1, 2)).settings().ceiling()).isEqualTo(700);
  }

  @Test
  void retainedEventsAreBounded() {
    ControlState state =
        applyEntries(IntStream.range(0, 1500).mapToObj(ControlStateTest::createEvent).toList());

    assertThat(state.events().totalCount()).isEqualTo(1500);
    assertThat(state.events().getLastItems(1500)).hasSize(ControlState.MAX_EVENTS);
  }

  @Test
  void entriesAndSnapshotsSurviveEncoding() {
    ControlState state = applyEntries(ENTRIES);

    assertThat(ControlCodec.decodeValue(ControlCodec.encodeValue(state), ControlState.class))
        .isEqualTo(state);
    assertThat(ENTRIES)
        .allSatisfy(
            entry ->
                assertThat(
                        ControlCodec.decodeValue(
                            ControlCodec.encodeValue(entry), ControlEntry.class))
                    .isEqualTo(entry));
  }

  @Property(seed = "12", tries = 2000)
  void damagedEntryDecodesOrFailsAsCorruptData(
      @ForAll @IntRange(max = 4) int entryIndex,
      @ForAll @IntRange(max = 999) int byteIndex,
      @ForAll byte value) {
    byte[] bytes = ControlCodec.encodeValue(ENTRIES.get(entryIndex));
    bytes[byteIndex % bytes.length] = value;

    assertThat(catchThrowable(() -> ControlCodec.decodeValue(bytes, ControlEntry.class)))
        .satisfiesAnyOf(
            failure -> assertThat(failure).isNull(),
            failure -> assertThat(failure).isInstanceOf(CorruptDataException.class));
  }

  private static ControlState applyEntries(List<ControlEntry> entries) {
    ControlState state = ControlState.INITIAL;
    for (int index = 0; index < entries.size(); index++) {
      state = state.applyEntry(entries.get(index), new LogPosition(1, index + 1));
    }
    return state;
  }

  @Test
  void fleetInFormatVersion1KeepsItsIdsAndUsesTheFirstTier() {
    // Both were written by release 0.1.
    String fleet =
        """
        \1{"workers":{"w1-1-0":{"agent_id":"a", "intent":{"worker_id":"w1-1-0", "target":"hot",
        "launch_position":{"term":1, "index":1}}}}, "cold_starts":1, "resumes":0, "failed_workers":0}
        """;
    String change =
        """
        \1{"launch_agent_ids":["b"], "resume_ids":[], "suspend_ids":["w1-1-0"], "terminate_ids":[],
        "failed_ids":[]}
        """;

    FleetIntent changed =
        ControlCodec.decodeValue(fleet.getBytes(UTF_8), FleetIntent.class)
            .applyChange(
                ControlCodec.decodeValue(change.getBytes(UTF_8), FleetChange.class),
                new LogPosition(1, 2));

    assertThat(changed.workers().values())
        .extracting(WorkerAssignment::intent)
        .containsExactly(
            new WorkerIntent("w1-1-0", WorkerTarget.WARM, new LogPosition(1, 1), ""),
            new WorkerIntent("w1-2-0", WorkerTarget.HOT, new LogPosition(1, 2), ""));
  }

  private static ControlEntry createVersioned(long sequence, ControlEntry.Request request) {
    return new ControlEntry.VersionedRequest(new SettingVersion(1, sequence), 0, request);
  }

  private static ControlEntry createProposal(long epoch, long baseVersion) {
    return new ControlEntry.Proposal(
        epoch, baseVersion, LAUNCH_TWO, List.of(DECISION), ControllerCheckpoint.INITIAL);
  }

  private static ControlEntry createEvent(int requestId) {
    return new ControlEntry.AddEvent(
        requestId,
        new RecordedEvent(
            5,
            new MatchEvent("m1", MatchEventType.GOAL, null),
            /* stale= */ false,
            /* retained= */ true));
  }
}
