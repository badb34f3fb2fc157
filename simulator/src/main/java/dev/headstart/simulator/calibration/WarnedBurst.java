package dev.headstart.simulator.calibration;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.DoubleStream;

/** A burst with the warnings that preceded it, of which there may be none. */
record WarnedBurst(RecordedBurst burst, List<RecordedWarning> warnings) {
  boolean hasWarning() {
    return !warnings.isEmpty();
  }

  /** Returns the seconds from each warning to the onset. */
  DoubleStream streamLeads() {
    return warnings.stream().mapToDouble(warning -> burst.onsetS() - warning.startS());
  }

  double getLongestLeadS() {
    return streamLeads().max().orElse(0);
  }

  WarnedBurst filterWarnings(Predicate<RecordedWarning> condition) {
    return new WarnedBurst(burst, warnings.stream().filter(condition).toList());
  }
}
