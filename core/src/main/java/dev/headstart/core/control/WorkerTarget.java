package dev.headstart.core.control;

/** The pool in which the controller requires a worker. */
public enum WorkerTarget {
  /** The agent resumes the worker if it is suspended. */
  HOT,
  /** The agent drains and suspends the worker, but only after the worker has scored a task. */
  WARM
}
