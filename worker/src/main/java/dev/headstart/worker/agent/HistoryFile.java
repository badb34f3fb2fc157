package dev.headstart.worker.agent;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.headstart.core.Json;
import dev.headstart.core.io.FileTrees;
import dev.headstart.core.io.WriterThread;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends {@link AgentEvent}s as JSON Lines, adding the time and the worker's pid. A full file
 * replaces the previous generation, so at most two exist. Lines survive the agent's death once
 * flushed, but not a power loss. A failed or blocked write loses lines and never stops the agent.
 * Not thread-safe.
 */
final class HistoryFile {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryFile.class);
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(1);
  private static final int MAX_QUEUED_WRITES = 1024;

  private final Path file;
  private final long maxFileBytes;
  private final StringBuilder pendingLines = new StringBuilder();
  private final Map<String, Long> pidsByWorkerId = new HashMap<>();
  private final long startNs = System.nanoTime();
  private final WriterThread writer = new WriterThread("history", WRITE_TIMEOUT, MAX_QUEUED_WRITES);
  private boolean dropping;
  private boolean tailVerified;
  private boolean failing;

  HistoryFile(Path dataDirectory, long maxFileBytes) {
    this.file = dataDirectory.resolve("history.jsonl");
    this.maxFileBytes = maxFileBytes;
  }

  void appendEvent(AgentEvent event) {
    ObjectNode line = Json.MAPPER.createObjectNode();
    line.put("time_ms", System.currentTimeMillis());
    line.put("uptime_ms", TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs));
    line.put("event", event.getClass().getSimpleName().toLowerCase(Locale.ROOT));
    line.setAll(Json.MAPPER.<ObjectNode>valueToTree(event));
    Long pid = null;
    if (event instanceof AgentEvent.Spawn spawn) {
      pidsByWorkerId.put(spawn.workerId(), spawn.pid());
    } else if (event instanceof AgentEvent.Transition transition) {
      pid = pidsByWorkerId.get(transition.workerId());
    } else if (event instanceof AgentEvent.Exit exit) {
      pid = pidsByWorkerId.remove(exit.workerId());
    }
    if (pid != null) {
      line.put("pid", pid);
    }
    pendingLines.append(line).append('\n');
  }

  void flush() {
    if (pendingLines.isEmpty()) {
      return;
    }
    String lines = pendingLines.toString();
    pendingLines.setLength(0);
    try {
      boolean isDropped =
          writer.submitWrite(() -> writeLines(lines)) == WriterThread.Outcome.DROPPED;
      if (isDropped && !dropping) {
        LOG.warn("Dropping events, because writes to {} are blocked", file);
      }
      dropping = isDropped;
    } catch (IOException e) {
      LOG.warn("Cannot write {}", file, e);
    }
  }

  /** Runs on the thread of {@link #writer}. */
  private void writeLines(String lines) {
    try {
      if (!tailVerified && FileTrees.exists(file)) {
        truncatePartialLine();
      }
      Files.writeString(file, lines, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
      if (Files.size(file) >= maxFileBytes) {
        Files.move(file, file.resolveSibling("history.1.jsonl"), StandardCopyOption.ATOMIC_MOVE);
      }
      failing = false;
    } catch (IOException e) {
      if (!failing) {
        LOG.warn("Cannot write {}: {}", file, e.toString());
      }
      failing = true;
    }
    tailVerified = !failing;
  }

  private void truncatePartialLine() throws IOException {
    try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
      long length = content.length();
      for (; length > 0; length--) {
        content.seek(length - 1);
        if (content.read() == '\n') {
          break;
        }
      }
      content.setLength(length);
    }
  }
}
