package dev.headstart.workload.audit;

/** The ways in which output can break a promise. */
public enum Violation {
  /** An acknowledged message never appeared. */
  LOST,
  DUPLICATED,
  /** One producer's messages of one key appeared out of their sending order. */
  PRODUCER_ORDER,
  /** A message appeared after one of its key that was sent after its acknowledgement. */
  ACKNOWLEDGEMENT_ORDER,
  /** Two reads of the same offsets differ. */
  CONSUMER_ORDER,
  /** A shard skipped or repeated an offset. */
  OFFSET,
  KEY_SEQUENCE,
  KEY_SCORE,
  /** A key appeared in a shard other than its own. */
  WRONG_SHARD,
  /** A message appeared although its batch was refused. */
  REFUSED_APPEARED,
  /** A record differs from the message sent, or has no valid score or error. */
  ALTERED
}
