package dev.headstart.workload.recording;

import dev.headstart.client.HeadstartClient;
import dev.headstart.client.ScoreConsumer;
import dev.headstart.client.Subscription;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.Json;
import dev.headstart.core.control.ClusterStatus;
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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Writes a sampled trace of a cluster's traffic. It is an ordinary consumer, so a message's time is
 * its arrival here, and refused messages are absent. One thread records; any may stop it.
 */
public final class TrafficRecorder {
  private static final long WINDOW_MS = 250;
  private static final int MAX_REMEMBERED_EVENTS = 10_000;

  /**
   * What was recorded.
   *
   * @param overloaded whether the cluster refused or delayed messages, so that the trace
   *     understates the demand
   * @param failure why the recording ended early; the file is valid up to that time
   */
  public record Summary(
      long durationMs,
      long messageCount,
      long eventCount,
      long lineCount,
      boolean overloaded,
      @Nullable String failure) {}

  private final HeadstartClient client;
  private final WindowSampler sampler;
  private final Set<ClusterStatus.Event> seenEvents = new LinkedHashSet<>();
  private final BlockingQueue<ClusterStatus.Event> newEvents =
      new LinkedBlockingQueue<>(MAX_REMEMBERED_EVENTS);
  private volatile boolean overloaded;
  private volatile boolean stopRequested;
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
    sampler = new WindowSampler((int) Math.ceil(linesPerSecond * WINDOW_MS / 1000.0));
  }

  /** Records until {@code duration} has passed or {@link #requestStop} is called. */
  public Summary recordTrace(Path file, Duration duration, Runnable startListener)
      throws IOException, InterruptedException {
    ClusterStatus status = fetchStatus();
    seenEvents.addAll(status.events());
    Map<Integer, Long> startOffsets = client.fetchEndOffsets();
    TaskGroup tasks = new TaskGroup();
    long endMs = Math.min(duration.toMillis(), TraceReader.MAX_TIME_MS);
    long timeMs = 0;
    try (TraceWriter writer = TraceWriter.create(file)) {
      startOffsets.forEach(
          (shard, offset) -> tasks.startLoop("read-" + shard, () -> sampleShard(shard, offset)));
      tasks.startLoop("status", this::pollStatus);
      long startNs = System.nanoTime();
      startListener.run();
      while (timeMs < endMs && !stopRequested && tasks.getFailure() == null) {
        long windowMs = Math.min(WINDOW_MS, endMs - timeMs);
        TimeUnit.NANOSECONDS.sleep(
            startNs + TimeUnit.MILLISECONDS.toNanos(timeMs + windowMs) - System.nanoTime());
        writeWindow(writer, timeMs, windowMs);
        timeMs += windowMs;
      }
    } finally {
      tasks.stopTasks(client::close);
    }
    Throwable failure = tasks.getFailure();
    return new Summary(
        timeMs,
        messageCount,
        eventCount,
        lineCount,
        overloaded,
        failure == null ? null : String.valueOf(failure.getMessage()));
  }

  public void requestStop() {
    stopRequested = true;
  }

  private void writeWindow(TraceWriter writer, long startMs, long windowMs) throws IOException {
    List<MessageLine> messages = sampler.closeWindow(startMs, windowMs);
    messageCount += (long) messages.stream().mapToDouble(MessageLine::weight).sum();
    List<TraceLine> lines = new ArrayList<>(messages);
    for (ClusterStatus.Event event = newEvents.poll(); event != null; event = newEvents.poll()) {
      lines.add(
          new EventLine(
              startMs,
              event.match(),
              Objects.requireNonNullElse(event.player(), ""),
              event.event()));
      eventCount++;
    }
    lines.sort(Comparator.comparingLong(TraceLine::timeMs));
    for (TraceLine line : lines) {
      writer.writeLine(line);
    }
    lineCount += lines.size();
  }

  private void sampleShard(int shard, long offset) throws IOException {
    try (ScoreConsumer consumer = client.openConsumer(Subscription.startShardAt(shard, offset))) {
      while (!consumer.isFinished()) {
        sampler.addMessages(consumer.pollMessages());
      }
    }
  }

  private void pollStatus() throws IOException, InterruptedException {
    while (true) {
      ClusterStatus status = fetchStatus();
      Double p99Ms = status.load().p99Ms();
      if (status.load().refusedRate() > 0
          || (p99Ms != null && p99Ms > status.parameters().deadlineMs())) {
        overloaded = true;
      }
      for (ClusterStatus.Event event : status.events()) {
        if (seenEvents.add(event)) {
          newEvents.put(event);
        }
        if (seenEvents.size() > MAX_REMEMBERED_EVENTS) {
          seenEvents.remove(seenEvents.iterator().next());
        }
      }
      Thread.sleep(WINDOW_MS);
    }
  }

  private ClusterStatus fetchStatus() throws IOException {
    return Json.decode(client.getJson("/v1/status"), ClusterStatus.class);
  }
}
