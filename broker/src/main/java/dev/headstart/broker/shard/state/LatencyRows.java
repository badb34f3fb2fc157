package dev.headstart.broker.shard.state;

import dev.headstart.core.history.LatencyPage;
import dev.headstart.core.history.LatencyQuery;
import dev.headstart.core.message.Identifiers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Collects the rows of one {@link LatencyQuery} from sections in time order. Not thread-safe. */
final class LatencyRows {
  private final LatencyQuery query;
  private final List<LatencyPage.Row> rows = new ArrayList<>();
  private final Map<String, String> rowNamesByMatch = new HashMap<>();
  private final Map<String, LatencyBuckets> openRows = new LinkedHashMap<>();
  private long openSecond;

  LatencyRows(LatencyQuery query) {
    this.query = query;
  }

  void addSection(SeriesSection section) {
    if (query.match() == null) {
      rows.add(section.readLatencies().toRow(section.second(), section.match()));
      return;
    }
    if (section.second() != openSecond) {
      closeRows();
      openSecond = section.second();
    }
    // Release 0.1 stored names that are not normalized.
    String name =
        rowNamesByMatch.computeIfAbsent(
            section.match(), match -> query.getRowName(Identifiers.normalize(match)));
    openRows
        .computeIfAbsent(name, unused -> new LatencyBuckets())
        .addBuckets(section.readLatencies());
  }

  int getRowCount() {
    return rows.size() + openRows.size();
  }

  List<LatencyPage.Row> finishRows() {
    closeRows();
    return rows;
  }

  private void closeRows() {
    openRows.forEach((name, buckets) -> rows.add(buckets.toRow(openSecond, name)));
    openRows.clear();
  }
}
