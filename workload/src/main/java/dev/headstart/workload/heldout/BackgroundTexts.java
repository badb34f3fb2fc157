package dev.headstart.workload.heldout;

import dev.headstart.core.InvalidInputException;
import dev.headstart.workload.trace.MessageLine;
import dev.headstart.workload.trace.TraceLine;
import dev.headstart.workload.trace.TraceReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Real texts in their recorded order, so that a moving window has drifting topics. Immutable. */
public final class BackgroundTexts {
  static final int MIN_TEXT_COUNT = 1_000;
  private static final int MAX_TEXT_COUNT = 400_000;
  private static final int WINDOWS_PER_FILE = 10;

  private final List<String> texts;

  private BackgroundTexts(List<String> texts) {
    this.texts = texts;
  }

  /** Reads the first 400,000 non-blank texts of {@code trace}, which must have at least 1,000. */
  public static BackgroundTexts readTrace(Path trace) {
    List<String> texts = new ArrayList<>();
    try (TraceReader reader = TraceReader.open(trace)) {
      for (TraceLine line = reader.readLine();
          line != null && texts.size() < MAX_TEXT_COUNT;
          line = reader.readLine()) {
        if (line instanceof MessageLine message && !message.text().isBlank()) {
          texts.add(message.text());
        }
      }
    }
    if (texts.size() < MIN_TEXT_COUNT) {
      throw new InvalidInputException(
          "background trace %s has %d non-blank texts, expected at least %d"
              .formatted(trace, texts.size(), MIN_TEXT_COUNT));
    }
    return new BackgroundTexts(List.copyOf(texts));
  }

  /** Draws from a tenth of the file that starts at the fraction {@code position}, and wraps. */
  String drawText(double position, SplittableRandom random) {
    double offset = (random.nextDouble() + random.nextDouble()) / 2 / WINDOWS_PER_FILE;
    return texts.get((int) ((position + offset) * texts.size()) % texts.size());
  }
}
