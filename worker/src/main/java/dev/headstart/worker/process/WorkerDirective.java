package dev.headstart.worker.process;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What an agent requires of a worker. The agent repeats it until a {@link WorkerStatus} confirms
 * {@code sequence}, and the worker ignores one that is not newer than the last.
 *
 * @param active true to take tasks, false to finish the current ones and take no more
 */
public record WorkerDirective(long sequence, boolean active) {
  private static final Pattern LINE = Pattern.compile("directive (\\d{1,18}) (true|false)");

  public String format() {
    return "directive " + sequence + " " + active;
  }

  static Optional<WorkerDirective> parse(String line) {
    Matcher matcher = LINE.matcher(line);
    return matcher.matches()
        ? Optional.of(
            new WorkerDirective(
                Long.parseLong(matcher.group(1)), Boolean.parseBoolean(matcher.group(2))))
        : Optional.empty();
  }
}
