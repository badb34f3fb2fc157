package dev.headstart.workload.recording;

import dev.headstart.client.HeadstartClient;
import dev.headstart.client.ScoreConsumer;
import dev.headstart.client.Subscription;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.history.HistoryNote;
import dev.headstart.core.history.HistorySource;
import dev.headstart.core.history.NotePage;
import dev.headstart.workload.RemoteHistory;
import dev.headstart.workload.TaskGroup;
import dev.headstart.workload.trace.EventLine;
import dev.headstart.workload.trace.MessageLine;
import dev.headstart.workload.trace.TraceLine;
import dev.headstart.workload.trace.TraceReader;
import dev.headstart.workload.trace.TraceWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Writes a sampled trace of the traffic that was offered to a cluster. The saved messages come from
 * its output, in the second of their receipt, and the refused ones and the events from its history.
 * One thread records; any may stop it.
 */
public final class TrafficRecorder {
  /**
   * A second is written at least this much later, when its notes have arrived even after a
   * failover.
   */
  private static final long WRITE_DELAY_MS = 10_000;

  /** The same for the last seconds, for which the user waits. */
  private static final long FINAL_DELAY_MS = 1500;

  /** After its end, the recording fails if the output makes no progress for this long. */
  private static final long STALL_TIMEOUT_MS = 30_000;

  private static final long POLL_INTERVAL_MS = 250;

  /**
   * What was recorded.
   *
   * @param failure why the recording ended early; the file is valid up to that time
   */
  public record Summary(
      long durationMs,
      long messageCount,
      long eventCount,
      long lineCount,
      @Nullable String failure) {}

  private final HeadstartClient client;
  private final HistorySource history;
  private final int linesPerSecond;

  /**
   * The events and the ids of the notes of the seconds that are not written yet. Both can repeat.
   */
  private final Map<Long, Set<Object>> itemsBySecond = new HashMap<>();

  private volatile boolean stopRequested;
  private long notePosition;
  private long messageCount;
  private long eventCount;
  private long lineCount;

  /** Keeps about {@code linesPerSecond} texts per match. Recording closes {@code client}. */
  public TrafficRecorder(HeadstartClient client, int linesPerSecond) {
    if (linesPerSecond < 1 || linesPerSecond > 1_000_000) {
      throw new InvalidInputException(
          "lines per second must be between 1 and 1000000, found " + linesPerSecond);
    }
    this.client = client;
    this.linesPerSecond = linesPerSecond;
    history = new RemoteHistory(client);
  }

  /** Records whole seconds until {@code duration} has passed or {@link #requestStop} is called. */
  public Summary recordTrace(Path file, Duration duration, Runnable startListener)
      throws IOException, InterruptedException {
    // The offsets precede the first second, so that it is complete.
    Map<Integer, Long> startOffsets = client.fetchEndOffsets();
    long statusTimeMs = history.readStatus().timeMs();
    long startNs = System.nanoTime();
    long startSecond = (statusTimeMs + 999) / 1000;
    Thread.sleep(startSecond * 1000 - statusTimeMs);
    long endSecond =
        startSecond + (Math.min(duration.toMillis(), TraceReader.MAX_TIME_MS) + 999) / 1000;
    long openSecond = startSecond;
    WindowSampler sampler = new WindowSampler(linesPerSecond, startSecond);
    TaskGroup tasks = new TaskGroup();
    Throwable failure = null;
    try (TraceWriter writer = TraceWriter.create(file)) {
      OutputProgress progress = new OutputProgress(startSecond, startOffsets);
      startOffsets.forEach(
          (shard, offset) ->
              tasks.startLoop(
                  "read-" + shard, () -> sampleShard(shard, offset, sampler, progress)));
      startListener.run();
      long previousReadCount = 0;
      long progressTimeMs = statusTimeMs;
      while (openSecond < endSecond && failure == null) {
        Thread.sleep(POLL_INTERVAL_MS);
        long nowMs = statusTimeMs + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
        try {
          readNotes(openSecond, sampler);
          long scoredSecond = history.readLatencies(progress.getScoredSecond()).nextSecond();
          if (scoredSecond > progress.getScoredSecond()) {
            progress.addTarget(scoredSecond, client.fetchEndOffsets());
          }
          failure = tasks.getFailure();
        } catch (IOException e) {
          failure = e;
        }
        if (stopRequested || failure != null) {
          endSecond = Math.min(endSecond, nowMs / 1000 + 1);
        }
        boolean isFinished = failure != null || nowMs >= endSecond * 1000 + FINAL_DELAY_MS;
        long notedSecond =
            isFinished ? endSecond : Math.min(endSecond, (nowMs - WRITE_DELAY_MS) / 1000);
        for (; openSecond < Math.min(notedSecond, progress.getReadSecond()); openSecond++) {
          writeSecond(writer, sampler, openSecond, startSecond);
        }
        long readCount = progress.getReadCount();
        if (!isFinished || readCount > previousReadCount) {
          previousReadCount = readCount;
          progressTimeMs = nowMs;
        } else if (failure == null
            && openSecond < endSecond
            && nowMs - progressTimeMs >= STALL_TIMEOUT_MS) {
          failure =
              new IOException(
                  "the last %d s have unscored messages, and none was scored for %d s"
                      .formatted(endSecond - openSecond, STALL_TIMEOUT_MS / 1000));
        }
      }
    } finally {
      tasks.stopTasks(client::close);
    }
    return new Summary(
        (openSecond - startSecond) * 1000,
        messageCount,
        eventCount,
        lineCount,
        failure == null ? null : String.valueOf(failure.getMessage()));
  }

  public void requestStop() {
    stopRequested = true;
  }

  private void readNotes(long openSecond, WindowSampler sampler) throws IOException {
    NotePage page;
    do {
      page = history.readNotes(openSecond * 1000, Long.MAX_VALUE, notePosition);
      notePosition = page.next();
      for (HistoryNote note : page.notes()) {
        if (addItem(note.timeMs(), note.timeMs() + ":" + note.brokerId())) {
          note.traffic()
              .forEach(
                  traffic ->
                      sampler.adjustCount(
                          note.timeMs(),
                          traffic.match(),
                          traffic.simulatedLatencyMs() == null
                              ? traffic.countRefused() - traffic.readmitted()
                              : traffic.offered()));
          note.events().stream()
              .filter(event -> event.timeMs() >= openSecond * 1000)
              .forEach(event -> addItem(event.timeMs(), event));
        }
      }
    } while (!page.complete());
  }

  private boolean addItem(long timeMs, Object item) {
    return itemsBySecond.computeIfAbsent(timeMs / 1000, second -> new LinkedHashSet<>()).add(item);
  }

  private void writeSecond(TraceWriter writer, WindowSampler sampler, long second, long startSecond)
      throws IOException {
    List<MessageLine> messages = sampler.closeSecond();
    messageCount += (long) messages.stream().mapToDouble(MessageLine::weight).sum();
    List<TraceLine> lines = new ArrayList<>(messages);
    for (Object item : Objects.requireNonNullElse(itemsBySecond.remove(second), Set.of())) {
      if (item instanceof ClusterStatus.Event event) {
        lines.add(
            new EventLine(
                event.timeMs() - startSecond * 1000,
                event.match(),
                Objects.requireNonNullElse(event.player(), ""),
                event.event()));
        eventCount++;
      }
    }
    lines.sort(Comparator.comparingLong(TraceLine::timeMs));
    for (TraceLine line : lines) {
      writer.writeLine(line);
    }
    lineCount += lines.size();
  }

  private void sampleShard(int shard, long offset, WindowSampler sampler, OutputProgress progress)
      throws IOException {
    try (ScoreConsumer consumer = client.openConsumer(Subscription.startShardAt(shard, offset))) {
      while (!consumer.isFinished()) {
        sampler.addMessages(consumer.pollMessages());
        progress.recordOffsets(consumer.getNextOffsets());
      }
    }
  }
}
