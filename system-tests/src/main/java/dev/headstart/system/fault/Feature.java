package dev.headstart.system.fault;

/** An optional part of the recorder's workload. Without any, it sends numbered JSON batches. */
enum Feature {
  /** Some bodies are binary chunks, and a retry cuts them differently. */
  BINARY,
  /** Some requests go to POST /v1/messages, with or without an Idempotency-Key. */
  PLAIN,
  /** Messages have tags and a language, whose series are checked. */
  TAGS,
  /** Usage is checked. With credentials, tenants also write and read with their own tokens. */
  TENANTS,
  /** Some texts fail for a few seconds, and the scores and corrections are recomputed. */
  CORRECTIONS
}
