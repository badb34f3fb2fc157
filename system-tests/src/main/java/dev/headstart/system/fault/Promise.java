package dev.headstart.system.fault;

/** The promises of docs/guarantees.md that a recorded history can violate. */
enum Promise {
  /** Every acknowledged message appears in the output. */
  NO_LOSS,
  /** No message appears twice, however often its batch is sent. */
  NO_DUPLICATE,
  /** Every record is a message that was sent, unchanged, and not refused or cancelled. */
  NO_UNEXPECTED_RECORD,
  /**
   * A retry of a partly saved batch is never refused, a 200 counts the whole batch, and another
   * body under its sequence gets 409.
   */
  IDEMPOTENT_RETRY,
  /** A key's records follow batch order, and precede whatever was sent after their 200. */
  KEY_ORDER,
  /** {@code key_sequence} has no gap, and {@code key_score} recomputes. */
  KEY_STATE,
  /** A record has the score of its text, in [-1, 1], unless its own text makes the scorer fail. */
  VALID_SCORE,
  /** A shard's offsets count from 0 without a gap. */
  CONTIGUOUS_OFFSETS,
  /** Every read of an offset returns the same bytes, from any broker and at any time. */
  IMMUTABLE_OUTPUT,
  /** {@code received_ms} never decreases within a shard. */
  MONOTONIC_TIME,
  /** One wrong clock changes the time of no record, event or decision. */
  CORRECT_TIME,
  /** A series has exactly the sums of the raw records. */
  EXACT_SERIES,
  /** Every read of a series returns the same rows, from any broker and at any time. */
  FINAL_SERIES,
  /** The cluster's history keeps every note that was read, and counts each record once. */
  DURABLE_HISTORY,
  /** A text whose failure has ended gets exactly one correction, with its fields and its score. */
  ONE_CORRECTION,
  /** A tenant's token reads exactly that tenant's records and corrections, and writes no others. */
  TENANT_ISOLATION,
  /** Usage counts each record and refusal once, for its tenant, and adjacent ranges add up. */
  EXACT_USAGE,
  /**
   * No zone holds a majority of a group, and the workers outside any zone cover the planned peak
   * unless the readiness says otherwise.
   */
  ZONE_TOLERANCE,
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
  /**
   * No shard stops scoring alone. After the faults end, every broker serves the output and every
   * batch gets a final answer.
   */
  PROGRESS
}
