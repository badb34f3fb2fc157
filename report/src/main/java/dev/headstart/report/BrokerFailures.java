package dev.headstart.report;

import dev.headstart.core.history.HistoryNote;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The intervals in which some broker did not serve, from the seconds that lack its note and from
 * the controller's samples. Times count from the start of the report's range. Not thread-safe.
 */
final class BrokerFailures {
  /** The longest time from a broker's failure to the first sample that shows it. */
  static final int MAX_DETECTION_S = 10;

  /** A sample shows a broker that has not answered for this long as unreachable. */
  private static final int MAX_UNREACHABLE_DETECTION_S = 4;

  /** A running broker's note is stored this long after its second began. */
  private static final int MAX_NOTE_DELAY_S = 4;

  /**
   * A broker failed between {@code earliestS} and {@code latestS}, and was back by {@code endS}.
   *
   * @param isLegacy whether a release before 0.5 ran, which recorded no producer's silence
   */
  record Failure(int earliestS, int latestS, int endS, boolean isLegacy) {}

  /** Notes between these seconds are lost. */
  record Hole(int startS, int endS) {}

  private record NumberedNote(int second, HistoryNote.RunPosition run) {}

  private final Map<Integer, NavigableMap<Long, NumberedNote>> notesByBroker = new HashMap<>();
  private final NavigableMap<Integer, Boolean> hasProblemBySecond = new TreeMap<>();
  private final Set<Integer> unfitSeconds = new HashSet<>();
  private final Set<Integer> legacySeconds = new HashSet<>();

  void addNote(int second, HistoryNote note) {
    if (note.run() != null) {
      notesByBroker
          .computeIfAbsent(note.brokerId(), id -> new TreeMap<>())
          .put(note.timeMs(), new NumberedNote(second, note.run()));
    } else {
      legacySeconds.add(second);
    }
    if (note.sample() != null) {
      List<String> problems = note.sample().problems();
      if (problems.contains("broker_unfit")) {
        unfitSeconds.add(second);
      }
      hasProblemBySecond.put(
          second, problems.contains("broker_unreachable") || unfitSeconds.contains(second));
    }
  }

  /** {@code endS} is the present, or the end of the notes that were read. */
  List<Failure> listFailures(int endS) {
    List<Failure> failures = new ArrayList<>();
    visitNotePairs(
        endS,
        (note, next) -> {
          int nextS = next == null ? endS : next.second;
          if (nextS > note.second + 1) {
            failures.add(new Failure(note.second, note.second + 2, nextS, false));
          }
        });
    NavigableSet<Integer> knownSeconds = new TreeSet<>();
    failures.forEach(failure -> knownSeconds.add(failure.earliestS));
    // A broker that is cut off or unfit still writes its notes.
    Integer onsetS = null;
    NavigableMap<Integer, Boolean> samples = new TreeMap<>(hasProblemBySecond);
    samples.put(endS, false);
    for (Map.Entry<Integer, Boolean> sample : samples.entrySet()) {
      if (sample.getValue() && onsetS == null) {
        onsetS = sample.getKey();
      } else if (!sample.getValue() && onsetS != null) {
        if (knownSeconds.subSet(onsetS - MAX_DETECTION_S, onsetS + 1).isEmpty()) {
          failures.add(
              new Failure(
                  findEarliestSecond(onsetS),
                  onsetS,
                  sample.getKey(),
                  legacySeconds.contains(onsetS)));
        }
        onsetS = null;
      }
    }
    return failures;
  }

  /** The sample before {@code onsetS} proves until when the brokers answered. */
  private int findEarliestSecond(int onsetS) {
    Integer previousS = hasProblemBySecond.lowerKey(onsetS);
    return previousS == null || unfitSeconds.contains(onsetS)
        ? onsetS - MAX_DETECTION_S
        : Math.max(onsetS - MAX_DETECTION_S, previousS + 1 - MAX_UNREACHABLE_DETECTION_S);
  }

  /** Returns where a number is missing, or a process ended without its last note. */
  List<Hole> listHoles(int endS) {
    List<Hole> holes = new ArrayList<>();
    visitNotePairs(
        endS,
        (note, next) -> {
          boolean isSameRun = next != null && next.run.startMs() == note.run.startMs();
          if (!isSameRun && !note.run.last()) {
            holes.add(new Hole(note.second, note.second + 2));
          }
          if (next != null && next.run.number() != (isSameRun ? note.run.number() + 1 : 0)) {
            holes.add(new Hole(note.second, next.second + 1));
          }
        });
    return holes;
  }

  /** Visits each note with its broker's next one, or with null if that is overdue. */
  private void visitNotePairs(int endS, BiConsumer<NumberedNote, @Nullable NumberedNote> visitor) {
    for (NavigableMap<Long, NumberedNote> notes : notesByBroker.values()) {
      NumberedNote previous = null;
      for (NumberedNote note : notes.values()) {
        if (previous != null) {
          visitor.accept(previous, note);
        }
        previous = note;
      }
      if (previous != null && previous.second + MAX_NOTE_DELAY_S < endS) {
        visitor.accept(previous, null);
      }
    }
  }
}
