package dev.headstart.broker.control.state;

import java.util.ArrayList;
import java.util.List;

/**
 * The most recent items of an unbounded sequence. Immutable.
 *
 * @param totalCount the length of the whole sequence
 * @param items its last items, oldest first
 */
public record RecentItems<T>(long totalCount, List<T> items) {
  static <T> RecentItems<T> createEmpty() {
    return new RecentItems<>(0, List.of());
  }

  RecentItems<T> appendItems(List<T> added, int maxCount) {
    if (added.isEmpty()) {
      return this;
    }
    List<T> all = new ArrayList<>(items);
    all.addAll(added);
    return new RecentItems<>(
        totalCount + added.size(),
        List.copyOf(all.subList(Math.max(0, all.size() - maxCount), all.size())));
  }

  /** Returns the last {@code count} items, or as many as are retained. */
  public List<T> getLastItems(long count) {
    return items.subList((int) Math.max(0, items.size() - count), items.size());
  }
}
