package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.segment.SegmentLog;
import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.config.Tenants;
import dev.headstart.core.control.Refusal;
import dev.headstart.core.history.HistoryNote;
import dev.headstart.core.history.LateCommit;
import dev.headstart.core.history.LatencyPage;
import dev.headstart.core.history.ProducerWait;
import dev.headstart.core.io.CorruptDataException;
import dev.headstart.core.record.SegmentRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The refusals and waits of the producers whose home is this shard, and its late commits, by the
 * second of the entry that recorded them. A second with any becomes one record, in a log whose
 * offsets are Unix seconds. The apply thread writes; any thread reads.
 */
public final class IngressLog {
  /** Bounds one record. Further matches are counted together, and further waits for all matches. */
  static final int MAX_ROW_COUNT = 4096;

  private static final int MAX_PAGE_BYTES = 256 << 10;

  // A code is the index in its list.
  private static final List<Refusal.Reason> REASONS =
      List.of(
          Refusal.Reason.CEILING,
          Refusal.Reason.CAPACITY,
          Refusal.Reason.DISK,
          Refusal.Reason.QUOTA);
  private static final List<ProducerWait.Kind> KINDS =
      List.of(
          ProducerWait.Kind.BLOCKED,
          ProducerWait.Kind.SILENT,
          ProducerWait.Kind.UNEXPLAINED,
          ProducerWait.Kind.EXPLAINED,
          ProducerWait.Kind.FIRST,
          ProducerWait.Kind.UNMARKED);

  private record RefusalKey(String match, Refusal.Reason reason) {}

  private final SegmentLog log;
  private final Map<RefusalKey, Long> openRefusals = new LinkedHashMap<>();
  private final List<ProducerWait> openWaits = new ArrayList<>();
  private @Nullable ProducerWait openFirstWait;
  private LateCommits openLateCommits = new LateCommits();
  private long openSecond;

  IngressLog(SegmentLog log) {
    this.log = log;
  }

  /**
   * Reads the seconds before {@code endSecond}, which must be final. It blocks on the disk for old
   * ones.
   */
  public LatencyPage readPage(long fromSecond, long endSecond) throws IOException {
    List<LatencyPage.RefusalRow> refusals = new ArrayList<>();
    List<LatencyPage.WaitRow> waits = new ArrayList<>();
    List<LatencyPage.LateCommitRow> lateCommits = new ArrayList<>();
    long second = fromSecond;
    for (int readBytes = 0; readBytes < MAX_PAGE_BYTES; ) {
      second = Math.max(second, log.getFirstOffset());
      if (second >= Math.min(endSecond, log.getEndOffset())) {
        second = Math.max(second, endSecond);
        break;
      }
      for (SegmentRecord record : log.read(second, second + 1, 1)) {
        second = record.getEndOffset();
        readBytes += record.getBytes().length;
        readRows(record.openPayload(), second - 1, refusals::add, waits::add, lateCommits::add);
      }
    }
    return new LatencyPage(List.of(), refusals, waits, lateCommits, log.getFirstOffset(), second);
  }

  /** Makes every second before that of {@code timeMs} final. */
  void openSecond(long timeMs, long clockMs, SegmentLog.RollPolicy policy) {
    if (timeMs / 1000 <= openSecond) {
      return;
    }
    if (!openRefusals.isEmpty()
        || !listOpenWaits().isEmpty()
        || !openLateCommits.listRows().isEmpty()) {
      BinaryWriter writer = new BinaryWriter(256);
      writeOpenRows(writer);
      // A record counts its offsets in 31 bits, and the first one starts at 1970.
      while (openSecond - log.getEndOffset() >= Integer.MAX_VALUE) {
        log.append(Integer.MAX_VALUE, clockMs, new byte[3 * Integer.BYTES], policy);
      }
      log.append(
          (int) (openSecond + 1 - log.getEndOffset()), clockMs, writer.toByteArray(), policy);
      openRefusals.clear();
      openWaits.clear();
      openFirstWait = null;
      openLateCommits = new LateCommits();
    }
    openSecond = timeMs / 1000;
  }

  /**
   * Returns the name under which {@code match} counts if it gets no row. Its tenant owns that name.
   */
  static String formatOverflowName(List<String> tenantPrefixes, String match) {
    return Tenants.findPrefix(tenantPrefixes, match) + HistoryNote.OTHER_MATCHES;
  }

  void addRefusal(String match, List<String> tenantPrefixes, Refusal.Reason reason, long count) {
    RefusalKey key = new RefusalKey(match, reason);
    boolean fits = openRefusals.size() < MAX_ROW_COUNT || openRefusals.containsKey(key);
    openRefusals.merge(
        fits ? key : new RefusalKey(formatOverflowName(tenantPrefixes, match), reason),
        count,
        Long::sum);
  }

  void addLateCommit(LateCommit row) {
    openLateCommits.addRow(row);
  }

  void addWait(ProducerWait wait) {
    if (wait.kind() == ProducerWait.Kind.FIRST) {
      // Clients that use each id once would otherwise add a row for each batch.
      openFirstWait = joinWaits(Objects.requireNonNullElse(openFirstWait, wait), wait);
    } else if (openWaits.size() < MAX_ROW_COUNT) {
      openWaits.add(wait);
    } else if (wait.kind() == ProducerWait.Kind.BLOCKED
        || wait.kind() == ProducerWait.Kind.UNEXPLAINED) {
      ProducerWait joined =
          openWaits.size() > MAX_ROW_COUNT ? openWaits.remove(MAX_ROW_COUNT) : wait;
      openWaits.add(joinWaits(joined, wait));
    }
  }

  private static ProducerWait joinWaits(ProducerWait earlier, ProducerWait later) {
    return new ProducerWait(
        earlier.kind() == ProducerWait.Kind.BLOCKED ? earlier.kind() : later.kind(),
        0,
        Math.min(earlier.startMs(), later.startMs()),
        later.endMs(),
        0,
        earlier.matchMask() | later.matchMask());
  }

  private List<ProducerWait> listOpenWaits() {
    return Stream.concat(Stream.ofNullable(openFirstWait), openWaits.stream()).toList();
  }

  void captureState(Checkpoint.Builder checkpoint) {
    checkpoint.addSection(
        CheckpointSection.INGRESS_SECOND,
        writer -> {
          writer.writeLong(openSecond);
          writeOpenRows(writer);
        });
  }

  void restoreState(Checkpoint checkpoint) {
    checkpoint.readSection(
        CheckpointSection.INGRESS_SECOND,
        reader -> {
          openSecond = reader.readLong();
          readRows(
              reader,
              openSecond,
              row -> openRefusals.put(new RefusalKey(row.match(), row.reason()), row.count()),
              row -> addWait(row.interval()),
              row -> addLateCommit(row.messages()));
        });
  }

  static void writeReason(Refusal.Reason reason, BinaryWriter writer) {
    writer.writeByte(REASONS.indexOf(reason));
  }

  static Refusal.Reason readReason(BinaryReader reader) {
    return readCode(reader, REASONS, "refusal reason");
  }

  private void writeOpenRows(BinaryWriter writer) {
    writer.writeInt(openRefusals.size());
    openRefusals.forEach(
        (key, count) -> {
          writer.writeString(key.match);
          writeReason(key.reason, writer);
          writer.writeLong(count);
        });
    List<ProducerWait> waits = listOpenWaits();
    writer.writeInt(waits.size());
    for (ProducerWait wait : waits) {
      writer.writeByte(KINDS.indexOf(wait.kind()));
      writer.writeInt(wait.producerHash());
      writer.writeLong(wait.startMs());
      writer.writeLong(wait.endMs());
      writer.writeDouble(wait.rate());
      writer.writeLong(wait.matchMask());
    }
    writer.writeList(openLateCommits.listRows(), LateCommits::writeRow);
  }

  private static void readRows(
      BinaryReader reader,
      long second,
      Consumer<LatencyPage.RefusalRow> refusals,
      Consumer<LatencyPage.WaitRow> waits,
      Consumer<LatencyPage.LateCommitRow> lateCommits) {
    for (int count = reader.readInt(); count > 0; count--) {
      refusals.accept(
          new LatencyPage.RefusalRow(
              second, reader.readString(), readReason(reader), reader.readLong()));
    }
    for (int count = reader.readInt(); count > 0; count--) {
      waits.accept(
          new LatencyPage.WaitRow(
              second,
              new ProducerWait(
                  readCode(reader, KINDS, "kind of wait"),
                  reader.readInt(),
                  reader.readLong(),
                  reader.readLong(),
                  reader.readDouble(),
                  reader.readLong())));
    }
    reader
        .readList(LateCommits::readRow)
        .forEach(row -> lateCommits.accept(new LatencyPage.LateCommitRow(second, row)));
  }

  static <T> T readCode(BinaryReader reader, List<T> values, String name) {
    int code = reader.readByte();
    if (code >= values.size()) {
      throw new CorruptDataException("unknown " + name + " " + code);
    }
    return values.get(code);
  }
}
