package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.SeriesPage;
import dev.headstart.broker.shard.SeriesTotals;
import dev.headstart.broker.shard.SeriesWindow;
import dev.headstart.broker.shard.TagValues;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Sums one match's sections into a {@link SeriesWindow}. Not thread-safe. */
final class WindowBuilder {
  private final SeriesTotals totals = new SeriesTotals();
  private final Map<String, SeriesTotals> players = new HashMap<>();
  private final Map<String, Map<String, SeriesTotals>> totalsByTag = new HashMap<>();
  private @Nullable List<String> countedTags;

  void addSection(SeriesSection section) {
    SeriesSection.Content content = section.readContent();
    totals.addTotals(content.sumKeyRows());
    for (SeriesPage.Row row : content.keyRows()) {
      if (row.name() != null && !row.totals().isEmpty()) {
        SeriesWindow.addTotals(players, row.name(), row.totals());
      }
    }
    List<String> tags = section.header().tags();
    for (SeriesSection.LabelRow row : section.listLabelRows(content)) {
      SeriesWindow.addTotals(
          totalsByTag.computeIfAbsent(tags.get(row.tagIndex()), unused -> new LinkedHashMap<>()),
          row.value(),
          row.totals());
    }
    section
        .findCountedTags(content)
        .ifPresent(
            counted ->
                countedTags =
                    countedTags == null
                        ? counted
                        : countedTags.stream().filter(counted::contains).toList());
  }

  /** {@code valuesByTag} must have been read after the sections. */
  SeriesWindow build(Map<String, TagValues> valuesByTag) {
    Map<String, SeriesWindow.TagSums> tags = new HashMap<>();
    valuesByTag.forEach((tag, values) -> tags.put(tag, new SeriesWindow.TagSums(values, Map.of())));
    totalsByTag.forEach(
        (tag, totalsByValue) ->
            tags.put(
                tag,
                new SeriesWindow.TagSums(
                    valuesByTag.getOrDefault(tag, TagValues.NONE), totalsByValue)));
    return new SeriesWindow(totals, players, /* omitsPlayers= */ false, tags, countedTags);
  }
}
