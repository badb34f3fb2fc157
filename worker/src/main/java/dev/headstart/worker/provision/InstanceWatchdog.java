package dev.headstart.worker.provision;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A shell that terminates the suspended instances when its input ends, as it does after SIGKILL of
 * the agent. Their workers cannot notice that by themselves. Thread-safe.
 */
final class InstanceWatchdog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(InstanceWatchdog.class);
  private static final long UPDATE_INTERVAL_MS = 200;

  /** Each complete line replaces the ids. $0 is the batch size, and $@ the terminate command. */
  private static final String SCRIPT =
      """
      trap '' HUP INT
      ids=
      while read -r line; do ids=$line; done
      [ -z "$ids" ] || for delay in 1 2 4 8 0; do
        printf '%s\\n' $ids | xargs -n "$0" "$@" && break
        sleep "$delay"
      done
      """;

  private final List<String> command = new ArrayList<>();
  private final Set<String> instanceIds = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService updates =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("watchdog", true));
  private volatile @Nullable Process shell;

  // Confined to the thread of updates.
  private Set<String> sentIds = Set.of();

  /** Does nothing if {@code terminateCommand} is empty. */
  InstanceWatchdog(List<String> terminateCommand, int batchSize) {
    if (!terminateCommand.isEmpty()) {
      command.addAll(ExecWrapper.OWN_PROCESS_GROUP.getWordsIfAvailable());
      command.addAll(List.of("/bin/sh", "-c", SCRIPT, Integer.toString(batchSize)));
      command.addAll(terminateCommand);
      var unused =
          updates.scheduleWithFixedDelay(
              this::sendInstanceIds, 0, UPDATE_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }
  }

  void addInstance(String instanceId) {
    instanceIds.add(instanceId);
  }

  void removeInstance(String instanceId) {
    instanceIds.remove(instanceId);
  }

  /** Ends the shell, which then terminates nothing. */
  @Override
  public synchronized void close() {
    updates.shutdownNow();
    Process current = shell;
    if (current != null) {
      current.toHandle().destroyForcibly();
    }
  }

  private void sendInstanceIds() {
    Set<String> currentIds = Set.copyOf(instanceIds);
    Process current = shell;
    if (current != null && !current.isAlive()) {
      sentIds = Set.of();
    }
    if (currentIds.equals(sentIds)) {
      return;
    }
    try {
      if (current == null || !current.isAlive()) {
        current = startShell();
      }
      current.getOutputStream().write((String.join(" ", currentIds) + "\n").getBytes(UTF_8));
      current.getOutputStream().flush();
      sentIds = currentIds;
    } catch (IOException e) {
      if (!updates.isShutdown()) {
        LOG.warn("Cannot update the watchdog of suspended instances; retrying: {}", e.toString());
      }
    }
  }

  private synchronized Process startShell() throws IOException {
    if (updates.isShutdown()) {
      throw new IOException("the watchdog is closed");
    }
    Process started =
        new ProcessBuilder(command)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    shell = started;
    return started;
  }
}
