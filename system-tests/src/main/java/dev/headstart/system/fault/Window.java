package dev.headstart.system.fault;

/** An interval of a scenario, with the target that applies to the messages scheduled in it. */
record Window(String name, Target target, long startMs, long endMs) {
  boolean containsTime(long timeMs) {
    return timeMs >= startMs && timeMs < endMs;
  }
}
