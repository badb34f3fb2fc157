package dev.headstart.broker.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.autoscaler.signal.TrafficDigest;
import dev.headstart.broker.control.state.ControlEntry;
import dev.headstart.broker.control.state.ControlState;
import dev.headstart.broker.control.state.RecordedEvent;
import dev.headstart.broker.shard.HistoryStore;
import dev.headstart.broker.shard.state.NoteCodec;
import dev.headstart.core.Json;
import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.control.LogPosition;
import dev.headstart.core.control.Refusal;
import dev.headstart.core.history.HistoryNote;
import dev.headstart.core.history.LatencyPage;
import dev.headstart.core.history.LatencyQuery;
import dev.headstart.core.history.NotePage;
import dev.headstart.core.message.MatchEvent;
import dev.headstart.core.message.ZstdBlocks;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HistoryRecorderTest implements HistoryStore {
  private static final long TIME_MS = 1_800_000_000_000L;

  private final List<List<HistoryNote>> records = new ArrayList<>();
  private long timeMs = TIME_MS;
  private final HistoryRecorder recorder = new HistoryRecorder(0, this, this::getTimeMs);
  private boolean isAvailable = true;

  @Test
  void newControllerRepeatsEveryEventThatMayBeUnsaved() {
    ControlState state = ControlState.INITIAL;
    for (int index = 0; index <= 100; index++) {
      long timeMs = index == 0 ? TIME_MS - 3_600_000 : TIME_MS;
      RecordedEvent event =
          new RecordedEvent(
              timeMs,
              new MatchEvent("m" + index, "goal", null, null),
              /* stale= */ false,
              /* retained= */ true);
      state = state.applyEntry(new ControlEntry.AddEvent(index, event), new LogPosition(1, index));
    }
    finishInterval(Optional.of(state));

    assertThat(records.get(0).get(0).events()).hasSize(100);
  }

  @Test
  void largeNotesOfAnOutageAreSavedInSeveralRecords() {
    isAvailable = false;
    for (int noteIndex = 0; noteIndex < 20; noteIndex++) {
      for (int matchIndex = 0; matchIndex < 64; matchIndex++) {
        recorder.recordFirstRefusal(
            Refusal.Reason.CEILING, Map.of("\1".repeat(1000) + matchIndex, noteIndex + 1));
      }
      finishInterval(Optional.empty());
    }
    isAvailable = true;
    finishInterval(Optional.empty());

    assertThat(records.stream().mapToInt(List::size).sum()).isEqualTo(21);
    assertThat(records.stream().map(notes -> Json.encode(notes).length))
        .allMatch(byteCount -> byteCount < 2 << 20);
  }

  @Test
  void writesManyMatchesInSeveralNumberedNotesOfOneSecond() {
    IntStream.range(0, 1000)
        .forEach(index -> recorder.recordFirstRefusal(Refusal.Reason.DISK, Map.of("m" + index, 1)));

    finishInterval(Optional.empty());
    finishInterval(Optional.empty());

    List<HistoryNote> notes = records.stream().flatMap(List::stream).toList();
    assertThat(notes)
        .flatExtracting(HistoryNote::traffic)
        .extracting(HistoryNote.Traffic::match)
        .hasSize(1000)
        .doesNotContain(HistoryNote.OTHER_MATCHES);
    assertThat(notes)
        .extracting(note -> note.timeMs() - TIME_MS)
        .containsExactly(0L, 1L, 2L, 3L, 1005L);
    assertThat(notes)
        .extracting(note -> Objects.requireNonNull(note.run()).number())
        .containsExactly(0L, 1L, 2L, 3L, 4L);
  }

  @Test
  void shadowClusterCountsItsOffersWithoutTheDigest() {
    recorder.recordObservation(Map.of("m70", 3));
    timeMs += 1000;
    recorder.finishInterval(
        new TrafficDigest("0", 250, List.of()), () -> null, Optional.empty(), 100L);

    assertThat(records.get(0).get(0).traffic().get(0).offered()).isEqualTo(3);
  }

  @Test
  void stoppingBrokerStoresItsLastCounts() {
    recorder.recordFirstRefusal(Refusal.Reason.CEILING, Map.of("m1", 3));
    recorder.saveLastCounts();

    assertThat(records.get(0).get(0).traffic().get(0).countRefused()).isEqualTo(3);
    assertThat(records.get(0).get(0).run())
        .isEqualTo(new HistoryNote.RunPosition(TIME_MS, 0, true));
  }

  @Test
  void readsTheTrafficOfFormat1() {
    byte[] json =
        """
        [{"time_ms": 1, "broker_id": 0, "events": [], "decisions": [], "traffic": [{"match": "m1",
          "offered": 5, "refused": {"disk": 5}, "readmitted": 0, "counts_by_wait_ms": {}}]}]"""
            .getBytes(UTF_8);
    BinaryWriter writer = new BinaryWriter(json.length);
    writer.writeByte(1);
    writer.writeBytes(ZstdBlocks.compress(json, 0, json.length));

    List<HistoryNote> notes =
        NoteCodec.decodeNotes(NoteCodec.decompressNotes(new BinaryReader(writer.toByteArray())));

    assertThat(notes.get(0).traffic())
        .containsExactly(
            new HistoryNote.Traffic(
                "m1", 5, Map.of(Refusal.Reason.DISK, 5L), 0, Map.of(), Map.of(), Map.of(), null));
  }

  /** A recording takes its events from these notes. */
  @Test
  void notesAFreshEventButNotAStaleOne() {
    MatchEvent goal = new MatchEvent("m1", "goal", null, null);
    ControlState state = ControlState.INITIAL;
    for (int index = 0; index < 2; index++) {
      RecordedEvent event = new RecordedEvent(TIME_MS, goal, index == 0, true);
      state = state.applyEntry(new ControlEntry.AddEvent(index, event), new LogPosition(1, index));
    }
    finishInterval(Optional.of(state));

    assertThat(records.get(0).get(0).events()).hasSize(1);
  }

  private void finishInterval(Optional<ControlState> state) {
    timeMs += 1000;
    recorder.finishInterval(new TrafficDigest("0", 250, List.of()), () -> null, state, null);
  }

  @Override
  public long getTimeMs() {
    return timeMs;
  }

  @Override
  public CompletableFuture<Void> addNotes(List<HistoryNote> notes) {
    if (!isAvailable) {
      return CompletableFuture.failedFuture(new IOException("the shard has no leader"));
    }
    records.add(notes);
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<NotePage> readNotes(long fromMs, long toMs, long after) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<LatencyPage> readLatencies(LatencyQuery query) {
    throw new UnsupportedOperationException();
  }
}
