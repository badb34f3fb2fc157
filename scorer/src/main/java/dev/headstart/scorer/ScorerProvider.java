package dev.headstart.scorer;

import java.util.Map;

/**
 * Creates one kind of {@link Scorer}. An implementation needs a public no-argument constructor and
 * a line in {@code META-INF/services/dev.headstart.scorer.ScorerProvider}. Every provider is
 * instantiated at each lookup, so load models in {@link #create}, not in the constructor.
 */
public interface ScorerProvider {
  /** Returns the name that selects this scorer in the configuration. Letter case is ignored. */
  String getName();

  /**
   * Creates a scorer that is ready to score. The caller closes it.
   *
   * @throws IllegalArgumentException if {@code options} has an unknown key or an invalid value
   */
  Scorer create(Map<String, String> options);
}
