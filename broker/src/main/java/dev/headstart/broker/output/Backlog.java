package dev.headstart.broker.output;

/** How old the records are that a stream is writing, and whether it counts as catching up. */
record Backlog(long ageMs, boolean isCatchingUp) {
  static final Backlog NONE = new Backlog(0, false);
}
