package dev.headstart.core.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.headstart.core.record.MissingRange;
import java.util.List;
import java.util.Objects;

/**
 * Notes, in the order in which they were stored.
 *
 * @param next the position from which to read on
 * @param complete whether no later note of the requested range has been stored
 * @param missingRanges the parts of the requested range whose notes retention or a loss may have
 *     removed. Over HTTP they are in {@link MissingRange#HEADER}.
 */
public record NotePage(
    List<HistoryNote> notes,
    long next,
    boolean complete,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<MissingRange> missingRanges) {
  public NotePage {
    missingRanges = Objects.requireNonNullElse(missingRanges, List.of());
  }

  public NotePage(List<HistoryNote> notes, long next, boolean complete) {
    this(notes, next, complete, List.of());
  }

  public NotePage withMissingRanges(List<MissingRange> ranges) {
    return new NotePage(notes, next, complete, ranges);
  }
}
