package dev.headstart.broker.cluster.core;

/** The lifecycle of one broker's replica of one group. */
public enum ReplicaState {
  /** It does not run, and has no directory. */
  ABSENT,
  /** It does not run, and may have a directory. This is the state when the broker starts. */
  STOPPED,
  /** It is loading its log. */
  STARTING,
  /** It has stored the term of a recovery, and handles no Raft message until that is saved. */
  RECOVERING,
  /** Its rejoin guard has no floor, so it handles no Raft message. */
  WAITING,
  /** It follows a leader, and has not reached its floor yet. */
  CATCHING_UP,
  /** It has reached its floor. */
  ACTIVE,
  /** It has ended with an error, and starts again after a delay. */
  FAILED,
  STOPPING;

  boolean isRunning() {
    return this != ABSENT && this != STOPPED && this != STOPPING;
  }

  boolean isGuarded() {
    return this == WAITING || this == CATCHING_UP;
  }
}
