package dev.headstart.broker.shard;

import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Every row of a {@link SeriesQuery} before {@code nextSecond}, in ascending order of second. All
 * are final. Readers share a page, and must not modify its totals.
 *
 * @param earliestSecond retention has removed the rows before it; 0 if it has removed none
 * @param tagValues those of the query's tag, read after the rows
 */
public record SeriesPage(
    long earliestSecond, long nextSecond, List<Row> rows, TagValues tagValues) {
  /** The totals of one second. {@code name} is null unless they are one player's or tag value's. */
  public record Row(long second, @Nullable String name, SeriesTotals totals) {
    private static final int HAS_NAME = 1;

    // No release before 0.5 sets these.
    private static final int HAS_ERRORS = 2;
    private static final int HAS_UNREADABLE = 4;

    /** Marks a second that may have had the query's tag, in which a shard did not count that. */
    public static Row ofUncounted(long second) {
      return new Row(second, null, new SeriesTotals());
    }

    public boolean isUncounted() {
      return totals.isEmpty();
    }

    public static Row readFrom(BinaryReader reader, long second) {
      int flags = reader.readByte();
      return new Row(
          second,
          (flags & HAS_NAME) == 0 ? null : reader.readString(),
          SeriesTotals.readFrom(reader, (flags & HAS_ERRORS) != 0, (flags & HAS_UNREADABLE) != 0));
    }

    /** Writes all but the second. */
    public void writeTo(BinaryWriter writer) {
      writer.writeByte(
          (name == null ? 0 : HAS_NAME)
              | (totals.getErrorCount() == 0 ? 0 : HAS_ERRORS)
              | (totals.getUnreadableCount() == 0 ? 0 : HAS_UNREADABLE));
      if (name != null) {
        writer.writeString(name);
      }
      totals.writeTo(writer);
    }
  }

  public static SeriesPage readFrom(BinaryReader reader) {
    return new SeriesPage(
        reader.readLong(),
        reader.readLong(),
        reader.readList(row -> Row.readFrom(row, row.readLong())),
        TagValues.readFrom(reader));
  }

  /**
   * Joins the pages of several shards as far as all of them reach. The order of a second's rows is
   * that of {@code pages}, so every broker adds the same numbers in the same order.
   */
  public static SeriesPage merge(List<SeriesPage> pages) {
    long nextSecond = pages.stream().mapToLong(SeriesPage::nextSecond).min().orElseThrow();
    return new SeriesPage(
        pages.stream().mapToLong(SeriesPage::earliestSecond).max().orElseThrow(),
        nextSecond,
        pages.stream()
            .flatMap(page -> page.rows().stream())
            .filter(row -> row.second() < nextSecond)
            .sorted(Comparator.comparingLong(Row::second))
            .toList(),
        TagValues.merge(pages.stream().map(SeriesPage::tagValues).toList()));
  }

  /**
   * Returns this merged page by tag with one row for each second and value, in which the values
   * beyond {@link #tagValues} are {@link TagValues#OTHER}.
   *
   * @param selectedValue the only value to keep; null for all
   */
  public SeriesPage foldTagValues(@Nullable String selectedValue) {
    List<Row> folded = new ArrayList<>();
    Map<String, Row> latestRowsByValue = new HashMap<>();
    for (Row row : rows) {
      if (row.name() == null) {
        folded.add(row);
        continue;
      }
      String value = tagValues.selectRowValue(row.name(), row.second());
      if (selectedValue == null || selectedValue.equals(value)) {
        Row sum = latestRowsByValue.get(value);
        if (sum == null || sum.second() != row.second()) {
          sum = new Row(row.second(), value, new SeriesTotals());
          latestRowsByValue.put(value, sum);
          folded.add(sum);
        }
        sum.totals().addTotals(row.totals());
      }
    }
    return new SeriesPage(earliestSecond, nextSecond, folded, tagValues);
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeLong(earliestSecond);
    writer.writeLong(nextSecond);
    writer.writeList(
        rows,
        (row, target) -> {
          target.writeLong(row.second());
          row.writeTo(target);
        });
    tagValues.writeTo(writer);
  }
}
