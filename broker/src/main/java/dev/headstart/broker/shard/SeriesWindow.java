package dev.headstart.broker.shard;

import static java.util.Objects.requireNonNull;

import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The sums of a {@link WindowQuery}, on one shard or on all. Readers must not modify the totals.
 *
 * @param players the busiest {@link #MAX_PLAYERS}
 * @param omitsPlayers whether further players have messages
 * @param tags the tags with a message in the window or with listed values
 * @param countedTags the only tags that were counted in every second; null if any other tag that
 *     has rows was counted too
 */
public record SeriesWindow(
    SeriesTotals totals,
    Map<String, SeriesTotals> players,
    boolean omitsPlayers,
    Map<String, TagSums> tags,
    @Nullable List<String> countedTags) {
  public static final int MAX_PLAYERS = 1000;

  /** The totals of each value of one tag. */
  public record TagSums(TagValues values, Map<String, SeriesTotals> totalsByValue) {
    private static final TagSums NONE = new TagSums(TagValues.NONE, Map.of());
  }

  public SeriesWindow {
    if (players.size() > MAX_PLAYERS) {
      omitsPlayers = true;
      players = selectBusiestPlayers(players);
    }
  }

  public static SeriesWindow readFrom(BinaryReader reader) {
    SeriesTotals totals = SeriesPage.Row.readFrom(reader, 0).totals();
    Map<String, SeriesTotals> players = readRows(reader);
    boolean omitsPlayers = reader.readByte() != 0;
    Map<String, TagSums> tags = new TreeMap<>();
    for (int count = reader.readInt(); count > 0; count--) {
      tags.put(reader.readString(), new TagSums(TagValues.readFrom(reader), readRows(reader)));
    }
    return new SeriesWindow(
        totals,
        players,
        omitsPlayers,
        tags,
        reader.readByte() == 0 ? null : reader.readList(BinaryReader::readString));
  }

  /**
   * Joins the windows of all shards, in the order of the shards. The result has only the tags that
   * have messages and were counted throughout, with later values as {@link TagValues#OTHER}.
   */
  public static SeriesWindow merge(List<SeriesWindow> windows) {
    SeriesTotals totals = new SeriesTotals();
    Map<String, SeriesTotals> players = new TreeMap<>();
    Map<String, TagSums> tags = new TreeMap<>();
    for (SeriesWindow window : windows) {
      totals.addTotals(window.totals());
      window.players().forEach((player, part) -> addTotals(players, player, part));
      window
          .tags()
          .keySet()
          .forEach(tag -> tags.computeIfAbsent(tag, unused -> mergeTag(tag, windows)));
    }
    tags.values().removeIf(sums -> sums.totalsByValue().isEmpty());
    windows.stream()
        .map(SeriesWindow::countedTags)
        .filter(Objects::nonNull)
        .forEach(tags.keySet()::retainAll);
    return new SeriesWindow(
        totals,
        players,
        windows.stream().anyMatch(SeriesWindow::omitsPlayers),
        tags,
        /* countedTags= */ null);
  }

  /** Adds {@code part} to the totals of {@code name}. */
  public static void addTotals(
      Map<String, SeriesTotals> totalsByName, String name, SeriesTotals part) {
    totalsByName.computeIfAbsent(name, unused -> new SeriesTotals()).addTotals(part);
  }

  public void writeTo(BinaryWriter writer) {
    new SeriesPage.Row(0, null, totals).writeTo(writer);
    writeRows(players, writer);
    writer.writeByte(omitsPlayers ? 1 : 0);
    writer.writeInt(tags.size());
    tags.forEach(
        (tag, sums) -> {
          writer.writeString(tag);
          sums.values().writeTo(writer);
          writeRows(sums.totalsByValue(), writer);
        });
    writer.writeByte(countedTags == null ? 0 : 1);
    if (countedTags != null) {
      writer.writeList(countedTags, (tag, target) -> target.writeString(tag));
    }
  }

  private static TagSums mergeTag(String tag, List<SeriesWindow> windows) {
    List<TagSums> parts =
        windows.stream().map(window -> window.tags().getOrDefault(tag, TagSums.NONE)).toList();
    TagValues values = TagValues.merge(parts.stream().map(TagSums::values).toList());
    Map<String, SeriesTotals> totalsByValue = new TreeMap<>();
    for (TagSums part : parts) {
      part.totalsByValue()
          .forEach(
              (value, totals) ->
                  addTotals(
                      totalsByValue, values.selectRowValue(value, Long.MAX_VALUE - 1), totals));
    }
    return new TagSums(values, totalsByValue);
  }

  private static Map<String, SeriesTotals> selectBusiestPlayers(Map<String, SeriesTotals> players) {
    Map<String, SeriesTotals> selected = new TreeMap<>();
    players.entrySet().stream()
        .sorted(
            Comparator.<Map.Entry<String, SeriesTotals>>comparingLong(
                    player -> -player.getValue().getCount())
                .thenComparing(Map.Entry::getKey))
        .limit(MAX_PLAYERS)
        .forEach(player -> selected.put(player.getKey(), player.getValue()));
    return selected;
  }

  private static Map<String, SeriesTotals> readRows(BinaryReader reader) {
    Map<String, SeriesTotals> totalsByName = new LinkedHashMap<>();
    for (SeriesPage.Row row : reader.readList(element -> SeriesPage.Row.readFrom(element, 0))) {
      totalsByName.put(requireNonNull(row.name()), row.totals());
    }
    return totalsByName;
  }

  private static void writeRows(Map<String, SeriesTotals> totalsByName, BinaryWriter writer) {
    writer.writeInt(totalsByName.size());
    totalsByName.forEach((name, totals) -> new SeriesPage.Row(0, name, totals).writeTo(writer));
  }
}
