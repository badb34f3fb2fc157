package dev.headstart.system.worker;

import dev.headstart.scorer.Scorer;
import dev.headstart.scorer.ScorerProvider;
import dev.headstart.scorer.Scorers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The paced scorer, except that the texts of {@link Fault} make it misbehave, and that it throws on
 * every text while the file of the option {@code outage_file} exists. A text that begins with that
 * of {@link Fault#EXIT} is harmless once the file of the option {@code repair_file} exists.
 */
public final class FaultyScorerProvider implements ScorerProvider {
  private static final int SLOWDOWN_FACTOR = 20;
  private static final String TRANSIENT_PREFIX = "fault:UNTIL ";

  /** A misbehaviour. Only {@link #SLOW} outlasts the call: the worker stays 20 times slower. */
  public enum Fault {
    THROW,
    NAN,
    HANG,
    EXIT,
    SLOW;

    private final String text = "fault:" + name();

    public String getText() {
      return text;
    }
  }

  /** Returns a text that makes the scorer throw for the next {@code durationMs}. */
  public static String createTransientText(long durationMs) {
    return TRANSIENT_PREFIX + (System.currentTimeMillis() + durationMs) + " good";
  }

  private static boolean isFailingNow(String text) {
    return text.startsWith(TRANSIENT_PREFIX)
        && System.currentTimeMillis() < Long.parseLong(text.split(" ", -1)[1]);
  }

  @Override
  public String getName() {
    return "faulty";
  }

  @Override
  public Scorer create(Map<String, String> options) {
    Map<String, String> pacedOptions = new HashMap<>(options);
    String outageFile = pacedOptions.remove("outage_file");
    String repairFile = pacedOptions.remove("repair_file");
    Scorer paced = Scorers.load("paced", pacedOptions);
    AtomicBoolean slow = new AtomicBoolean();
    return texts -> {
      if (texts.contains(Fault.THROW.getText())
          || texts.stream().anyMatch(FaultyScorerProvider::isFailingNow)
          || (outageFile != null && Files.exists(Path.of(outageFile)))) {
        throw new IllegalArgumentException("injected failure");
      } else if (texts.stream().anyMatch(text -> text.startsWith(Fault.EXIT.getText()))
          && (repairFile == null || !Files.exists(Path.of(repairFile)))) {
        Runtime.getRuntime().halt(134);
      } else if (texts.contains(Fault.HANG.getText())) {
        new Semaphore(0).acquireUninterruptibly();
      } else if (texts.contains(Fault.SLOW.getText())) {
        slow.set(true);
      }
      float[] scores = paced.score(texts);
      for (int repeat = 1; slow.get() && repeat < SLOWDOWN_FACTOR; repeat++) {
        scores = paced.score(texts);
      }
      if (texts.contains(Fault.NAN.getText())) {
        Arrays.fill(scores, Float.NaN);
      }
      return scores;
    };
  }
}
