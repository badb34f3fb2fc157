package dev.headstart.system.fault;

import com.fasterxml.jackson.databind.JsonNode;
import dev.headstart.core.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks an agent's history file for fencing, the two-minute rule and leaked processes. It reads
 * /proc, so it runs on the agent's machine.
 */
final class AgentHistoryChecker {
  private static final long ASSIGNMENT_DEADLINE_MS = 120_000;

  private final Violations violations = new Violations();
  private final Map<String, Long> unassignedSinceMs = new HashMap<>();
  private final Map<String, Long> pidsByWorker = new HashMap<>();
  private final Map<Long, Long> spawnTimesMsByPid = new HashMap<>();
  private long agentPid;
  private long epoch;
  private long[] position = {0, 0};
  private int launchCount;
  private int rejectedCount;
  private long maxUnassignedMs;

  /** {@code launchCount} includes resumes. */
  record Result(
      int launchCount,
      int unassignedCount,
      long maxUnassignedMs,
      int rejectedCommandCount,
      long epoch,
      Map<Promise, Violations.Summary> violations) {}

  private AgentHistoryChecker() {}

  static Result checkDirectory(Path dataDirectory) throws IOException {
    AgentHistoryChecker checker = new AgentHistoryChecker();
    Path rotatedFile = dataDirectory.resolve("history.1.jsonl");
    String content =
        (Files.exists(rotatedFile) ? Files.readString(rotatedFile) : "")
            + Files.readString(dataDirectory.resolve("history.jsonl"));
    JsonNode event = Json.MAPPER.missingNode();
    // The agent may be in the middle of writing its last line.
    for (String line : content.substring(0, content.lastIndexOf('\n') + 1).lines().toList()) {
      event = Json.MAPPER.readTree(line);
      checker.checkEvent(event);
    }
    int unassignedCount = checker.unassignedSinceMs.size();
    checker.checkCurrentState(
        event.path("uptime_ms").asLong()
            + System.currentTimeMillis()
            - event.path("time_ms").asLong());
    return new Result(
        checker.launchCount,
        unassignedCount,
        checker.maxUnassignedMs,
        checker.rejectedCount,
        checker.epoch,
        checker.violations.getSummaries());
  }

  private void checkEvent(JsonNode event) {
    String workerId = event.path("worker_id").asText();
    long uptimeMs = event.required("uptime_ms").asLong();
    switch (event.required("event").asText()) {
      case "start" -> {
        agentPid = event.required("pid").asLong();
        pidsByWorker.clear();
        unassignedSinceMs.clear();
        checkFence(event);
      }
      case "command" -> {
        if (event.required("accepted").asBoolean()) {
          checkFence(event);
        } else {
          rejectedCount++;
        }
      }
      case "reset" -> {
        epoch = 0;
        position = new long[] {0, 0};
      }
      case "spawn" -> {
        pidsByWorker.put(workerId, event.required("pid").asLong());
        spawnTimesMsByPid.put(event.required("pid").asLong(), event.required("time_ms").asLong());
      }
      case "transition" -> {
        String state = event.required("to").asText();
        if (state.equals("starting") || state.equals("resuming")) {
          launchCount++;
          unassignedSinceMs.putIfAbsent(workerId, uptimeMs);
        } else if (state.equals("hot")) {
          checkDeadline(workerId, uptimeMs);
        }
      }
      case "exit" -> {
        checkDeadline(workerId, uptimeMs);
        pidsByWorker.remove(workerId);
      }
      default -> throw new IllegalArgumentException("unknown history event: " + event);
    }
  }

  private void checkFence(JsonNode event) {
    long nextEpoch = event.required("epoch").asLong();
    long[] nextPosition = {event.required("term").asLong(), event.required("index").asLong()};
    if (nextEpoch < epoch || Arrays.compare(nextPosition, position) < 0) {
      violations.addViolation(
          Promise.FENCING,
          "below epoch " + epoch + " or position " + Arrays.toString(position) + ": " + event);
    } else {
      epoch = nextEpoch;
      position = nextPosition;
    }
  }

  private void checkDeadline(String workerId, long uptimeMs) {
    Long sinceMs = unassignedSinceMs.remove(workerId);
    long durationMs = sinceMs == null ? 0 : uptimeMs - sinceMs;
    maxUnassignedMs = Math.max(maxUnassignedMs, durationMs);
    if (durationMs > ASSIGNMENT_DEADLINE_MS) {
      violations.addViolation(
          Promise.ASSIGNMENT_DEADLINE, workerId + " was unassigned for " + durationMs + " ms");
    }
  }

  private void checkCurrentState(long uptimeMs) {
    if (isRunning(agentPid, Long.MAX_VALUE)) {
      List.copyOf(unassignedSinceMs.keySet())
          .forEach(workerId -> checkDeadline(workerId, uptimeMs));
      pidsByWorker.values().forEach(spawnTimesMsByPid::remove);
    }
    spawnTimesMsByPid.forEach(
        (pid, spawnTimeMs) -> {
          if (isRunning(pid, spawnTimeMs)) {
            violations.addViolation(Promise.NO_PROCESS_LEAK, "pid " + pid + " is still running");
          }
        });
  }

  /**
   * A zombie has no command. A process that started after {@code spawnTimeMs}, beyond the 1 s
   * resolution of the boot time, has reused the pid.
   */
  private static boolean isRunning(long pid, long spawnTimeMs) {
    return ProcessHandle.of(pid)
        .map(ProcessHandle::info)
        .filter(info -> info.command().isPresent())
        .flatMap(ProcessHandle.Info::startInstant)
        .filter(start -> start.toEpochMilli() - 1000 <= spawnTimeMs)
        .isPresent();
  }
}
