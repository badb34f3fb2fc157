package dev.headstart.workload.generator;

import java.util.List;
import java.util.Optional;

/**
 * The properties of a {@link SearchNight} that are fixed instead of drawn.
 *
 * @param recordedTexts real texts in time order for the background and the reactions; may be empty
 * @param share the share of a match's texts that each warning replaces
 * @param textRate distinct texts per match and second
 */
public record SearchOptions(
    List<String> recordedTexts,
    Optional<WarningForm> form,
    Optional<Double> share,
    Optional<Integer> textRate,
    int durationS) {
  public static final int DEFAULT_DURATION_S = 3600;
  public static final SearchOptions NONE =
      new SearchOptions(
          List.of(), Optional.empty(), Optional.empty(), Optional.empty(), DEFAULT_DURATION_S);
}
