package dev.headstart.system.fault;

/** The promises of docs/guarantees.md that a recorded history can violate. */
enum Promise {
  /** Every acknowledged message appears in the output. */
  NO_LOSS,
  /** No message appears twice, however often its batch is sent. */
  NO_DUPLICATE,
  /** Every record is a message that was sent, unchanged, and that was not refused. */
  NO_UNEXPECTED_RECORD,
  /** A retry of an acknowledged batch is never refused, and a 200 counts the whole batch. */
  IDEMPOTENT_RETRY,
  /** A key's records follow batch order, and precede whatever was sent after their 200. */
  KEY_ORDER,
  /** {@code key_sequence} has no gap, and {@code key_score} recomputes. */
  KEY_STATE,
  /** A record has a score in [-1, 1], unless its own text makes the scorer fail. */
  VALID_SCORE,
  /** A shard's offsets count from 0 without a gap. */
  CONTIGUOUS_OFFSETS,
  /** Every read of an offset returns the same bytes, from any broker and at any time. */
  IMMUTABLE_OUTPUT,
  /** A refusal has a documented status, a documented reason and {@code Retry-After}. */
  EXPLICIT_REFUSAL,
  /** An epoch has one controller. */
  ONE_CONTROLLER_PER_EPOCH,
  /** An agent accepts no command below its highest epoch or log position, also after a restart. */
  FENCING,
  /** A launched or resumed worker is assigned or released within 120 s. */
  ASSIGNMENT_DEADLINE,
  /** No worker process outlives its release or its agent. */
  NO_PROCESS_LEAK,
  /** After the faults end, every broker serves the output and every batch gets a final answer. */
  PROGRESS
}
