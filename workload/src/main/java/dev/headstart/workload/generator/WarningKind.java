package dev.headstart.workload.generator;

/** The channels on which a burst is announced. */
enum WarningKind {
  TEXT,
  EVENT,
  TEXT_AND_EVENT,
  NONE;

  boolean hasText() {
    return this == TEXT || this == TEXT_AND_EVENT;
  }

  boolean hasEvent() {
    return this == EVENT || this == TEXT_AND_EVENT;
  }
}
