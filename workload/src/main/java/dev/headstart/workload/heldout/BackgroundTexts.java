package dev.headstart.workload.heldout;

import dev.headstart.core.InvalidInputException;
import dev.headstart.workload.trace.TraceReader;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;

/** The non-blank texts of a real trace, in their recorded order. Immutable. */
public final class BackgroundTexts {
  private static final int MIN_TEXT_COUNT = 1000;

  private final List<String> texts;

  BackgroundTexts(List<String> texts) {
    this.texts = List.copyOf(texts);
  }

  public static BackgroundTexts readTrace(Path trace) {
    List<String> texts =
        TraceReader.readTexts(trace).stream().filter(text -> !text.isBlank()).toList();
    if (texts.size() < MIN_TEXT_COUNT) {
      throw new InvalidInputException(
          "--background %s has %d non-blank texts, expected at least %d"
              .formatted(trace, texts.size(), MIN_TEXT_COUNT));
    }
    return new BackgroundTexts(texts);
  }

  /**
   * Draws from a triangular window around {@code position}, a fraction of the list that wraps
   * around. The window is wide so that the recording's own goals cause drift, not warnings.
   */
  String drawText(double position, SplittableRandom random) {
    double offset = 0.2 * (random.nextDouble() + random.nextDouble() - 1);
    return texts.get(Math.floorMod((int) ((position + offset) * texts.size()), texts.size()));
  }
}
