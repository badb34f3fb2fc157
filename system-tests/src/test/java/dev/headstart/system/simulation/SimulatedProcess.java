package dev.headstart.system.simulation;

/** One run of a process. A paused process defers its actions, and a killed one drops them. */
final class SimulatedProcess {
  final String machine;
  private final VirtualClock clock;
  private long pausedUntilMs;
  private boolean alive = true;

  SimulatedProcess(VirtualClock clock, String machine) {
    this.clock = clock;
    this.machine = machine;
  }

  void scheduleAction(long delayMs, Runnable action) {
    clock.scheduleAction(
        delayMs,
        () -> {
          if (isRunning()) {
            action.run();
          } else if (alive) {
            scheduleAction(pausedUntilMs - clock.getNowMs(), action);
          }
        });
  }

  void repeatAction(long intervalMs, Runnable action) {
    scheduleAction(
        intervalMs,
        () -> {
          action.run();
          repeatAction(intervalMs, action);
        });
  }

  void pauseFor(long durationMs) {
    pausedUntilMs = Math.max(pausedUntilMs, clock.getNowMs() + durationMs);
  }

  void kill() {
    alive = false;
  }

  boolean isAlive() {
    return alive;
  }

  boolean isRunning() {
    return alive && clock.getNowMs() >= pausedUntilMs;
  }
}
