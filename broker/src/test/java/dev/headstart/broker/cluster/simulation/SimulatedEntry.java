package dev.headstart.broker.cluster.simulation;

import dev.headstart.replication.EntryPosition;

/** A log entry, which also stands for the log that ends with it. Compared by identity. */
final class SimulatedEntry {
  static final SimulatedEntry EMPTY_LOG = new SimulatedEntry(null, EntryPosition.NONE, Voters.NONE);

  final SimulatedEntry previous;
  final EntryPosition position;

  /** The configuration in force from this entry on. */
  final Voters voters;

  /** The latest entry that states the configuration. Each term starts with one. */
  final EntryPosition configurationPosition;

  private SimulatedEntry(SimulatedEntry previous, EntryPosition position, Voters voters) {
    this.previous = previous;
    this.position = position;
    this.voters = voters;
    configurationPosition =
        previous != null
                && previous.position.term() == position.term()
                && previous.voters.equals(voters)
            ? previous.configurationPosition
            : position;
  }

  long getIndex() {
    return position.index();
  }

  SimulatedEntry appendEntry(long term, Voters newVoters) {
    return new SimulatedEntry(this, new EntryPosition(term, getIndex() + 1), newVoters);
  }

  SimulatedEntry getPrefix(long lastIndex) {
    SimulatedEntry entry = this;
    while (entry.getIndex() > Math.max(-1, lastIndex)) {
      entry = entry.previous;
    }
    return entry;
  }

  boolean contains(SimulatedEntry other) {
    return getPrefix(other.getIndex()) == other;
  }

  SimulatedEntry findCommonPrefix(SimulatedEntry other) {
    SimulatedEntry entry = this;
    while (!other.contains(entry)) {
      entry = entry.previous;
    }
    return entry;
  }
}
