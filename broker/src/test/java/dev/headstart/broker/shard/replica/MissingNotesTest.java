package dev.headstart.broker.shard.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.shard.state.FileRepairer;
import dev.headstart.broker.shard.state.NoteCodec;
import dev.headstart.broker.shard.state.ShardCommand;
import dev.headstart.core.history.HistoryNote;
import dev.headstart.core.history.NotePage;
import dev.headstart.core.record.MissingRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MissingNotesTest {
  private RestorableShard shard;

  @BeforeEach
  void createShard(@TempDir Path directory) {
    shard = new RestorableShard(directory);
  }

  @Test
  void namesTheExpiredPartOfTheRequestedRange() throws IOException {
    long expiredMs = addNote();
    assertThat(readNotes(expiredMs).missingRanges()).isEmpty();

    shard.applyEntry(2 * RestorableShard.RETENTION_MS);
    assertCoversTime(readNotes(expiredMs), expiredMs, MissingRange.Reason.EXPIRED);

    long retainedMs = addNote();
    NotePage page = readNotes(expiredMs);
    assertThat(page.notes()).map(HistoryNote::timeMs).containsExactly(retainedMs);
    assertCoversTime(page, expiredMs, MissingRange.Reason.EXPIRED);
    assertThat(readNotes(retainedMs + 5000).missingRanges()).isEmpty();
  }

  @Test
  void namesTheRangeThatARestoreHasLost() throws IOException {
    var backup = shard.saveMessages(1);
    shard.applyEntry(10_000);
    long lostMs = addNote();
    shard.restoreBackup(backup);

    assertCoversTime(readNotes(0), lostMs, MissingRange.Reason.LOST);
    assertThat(readNotes(shard.getTimeMs() + 1000).missingRanges()).isEmpty();
  }

  private static void assertCoversTime(NotePage page, long timeMs, MissingRange.Reason reason) {
    assertThat(page.missingRanges())
        .singleElement()
        .matches(
            range -> range.reason() == reason && range.fromMs() <= timeMs && timeMs < range.toMs());
  }

  private long addNote() throws IOException {
    long timeMs = shard.getTimeMs();
    HistoryNote note = new HistoryNote(timeMs, 0, List.of(), null, List.of(), List.of(), null);
    shard.applyEntry(100, new ShardCommand.AddNotes(NoteCodec.encodeNotes(List.of(note))));
    return timeMs;
  }

  private NotePage readNotes(long fromMs) {
    try (ReadExecutors executors = new ReadExecutors()) {
      return new SeriesReader(
              shard.getState(),
              new FileRepairer(name -> completedFuture(null)),
              executors,
              () -> completedFuture(null))
          .readNotes(new SeriesReader.NoteQuery(fromMs, Long.MAX_VALUE, 0))
          .join();
    }
  }
}
