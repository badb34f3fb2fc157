package dev.headstart.workload.trace;

/** One line of a trace file. */
public sealed interface TraceLine permits MessageLine, EventLine {
  /** Milliseconds from the start of the trace. */
  long timeMs();

  String match();

  /** The player, or the empty string if the line names none. */
  String player();
}
