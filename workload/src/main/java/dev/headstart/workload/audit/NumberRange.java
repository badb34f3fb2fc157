package dev.headstart.workload.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** The messages with numbers in the trace from {@code start} up to, not including, {@code end}. */
public record NumberRange(long start, long end) {
  /** Returns the parts of {@code ranges} outside {@code removed}. Each list is disjoint. */
  static List<NumberRange> subtractRanges(List<NumberRange> ranges, List<NumberRange> removed) {
    TreeMap<Long, NumberRange> removedByEnd = new TreeMap<>();
    removed.forEach(range -> removedByEnd.put(range.end, range));
    List<NumberRange> rest = new ArrayList<>();
    for (NumberRange range : ranges) {
      long start = range.start;
      for (NumberRange gap : removedByEnd.tailMap(start, false).values()) {
        if (gap.start >= range.end) {
          break;
        }
        if (gap.start > start) {
          rest.add(new NumberRange(start, gap.start));
        }
        start = gap.end;
      }
      if (start < range.end) {
        rest.add(new NumberRange(start, range.end));
      }
    }
    return rest;
  }
}
