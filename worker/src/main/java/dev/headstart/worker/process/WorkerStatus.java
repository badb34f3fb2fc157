package dev.headstart.worker.process;

import dev.headstart.core.version.VersionRange;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a loaded and calibrated worker tells its agent, on each change and once a second.
 *
 * @param sequence the last {@link WorkerDirective} that has taken full effect, or 0
 * @param assigned whether the worker accepts tasks from at least one responsive broker
 * @param scoredLiveTask whether the worker has completed a broker's task
 * @param maxVersion the newest cluster version that the worker supports
 */
public record WorkerStatus(
    long sequence, boolean assigned, boolean scoredLiveTask, int maxVersion) {
  /** A later release may append fields. */
  private static final Pattern LINE =
      Pattern.compile(
          "headstart-worker-status (\\d{1,18}) (true|false) (true|false) (\\d{1,4})( .*)?$");

  /** Describes a worker of this release. */
  public WorkerStatus(long sequence, boolean assigned, boolean scoredLiveTask) {
    this(sequence, assigned, scoredLiveTask, VersionRange.getSupported().max());
  }

  String format() {
    return "headstart-worker-status "
        + sequence
        + " "
        + assigned
        + " "
        + scoredLiveTask
        + " "
        + maxVersion;
  }

  /** Accepts any prefix, because a scorer may have written part of a line to the same stream. */
  public static Optional<WorkerStatus> parse(String line) {
    Matcher matcher = LINE.matcher(line);
    return matcher.find()
        ? Optional.of(
            new WorkerStatus(
                Long.parseLong(matcher.group(1)),
                Boolean.parseBoolean(matcher.group(2)),
                Boolean.parseBoolean(matcher.group(3)),
                Integer.parseInt(matcher.group(4))))
        : Optional.empty();
  }
}
