package dev.headstart.scorer;

import java.util.List;

/** Scores message texts. A worker calls one instance from one thread. */
public interface Scorer extends AutoCloseable {
  /**
   * Returns one score in [-1, 1] for each element of {@code texts}, in the same order.
   *
   * @throws ScorerUnavailableException after a temporary failure
   */
  float[] score(List<String> texts);

  @Override
  default void close() {}
}
