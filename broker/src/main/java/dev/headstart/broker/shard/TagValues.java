package dev.headstart.broker.shard;

import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.message.Utf8Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import net.jpountz.xxhash.XXHash64;
import net.jpountz.xxhash.XXHashFactory;

/**
 * The first values of one tag in one match, which have rows of their own, as hashes in order of
 * their first seconds. Immutable.
 *
 * <p>Each shard lists the first values that it has seen. The match's first values are among those,
 * so {@link #merge} finds them, and its result for a second never changes once that second is final
 * on every shard (journal/series-by-tag.md).
 */
public final class TagValues {
  public static final int MAX_COUNT = 64;

  /** The value of the row that counts all later values. */
  public static final String OTHER = "(other)";

  public static final TagValues NONE =
      new TagValues(new long[0], new long[0], /* isAgreed= */ false);

  /** Hashes are stored, so their definition never changes. */
  private static final XXHash64 VALUE_HASH = XXHashFactory.fastestJavaInstance().hash64();

  private record RankedValue(long firstSecond, int index, long hash) {}

  private final long[] hashes;
  private final long[] firstSeconds;
  private final boolean isAgreed;

  private TagValues(long[] hashes, long[] firstSeconds, boolean isAgreed) {
    this.hashes = hashes;
    this.firstSeconds = firstSeconds;
    this.isAgreed = isAgreed;
  }

  public static long hashValue(Utf8Slice value) {
    return VALUE_HASH.hash(value.getBytes(), value.getOffset(), value.getLength(), 0);
  }

  /** Returns the match's first values, given those of every shard in the order of the shards. */
  public static TagValues merge(List<TagValues> lists) {
    List<RankedValue> candidates = new ArrayList<>();
    for (TagValues list : lists) {
      if (list.isAgreed || lists.size() == 1) {
        return list;
      }
      for (int index = 0; index < list.getCount(); index++) {
        candidates.add(new RankedValue(list.firstSeconds[index], index, list.hashes[index]));
      }
    }
    candidates.sort(
        Comparator.comparingLong(RankedValue::firstSecond).thenComparingInt(RankedValue::index));
    TagValues merged = NONE;
    for (RankedValue value : candidates) {
      if (!merged.isFull() && !merged.containsHash(value.hash())) {
        merged = merged.withValue(value.hash(), value.firstSecond());
      }
    }
    return merged;
  }

  public static TagValues readFrom(BinaryReader reader) {
    boolean isAgreed = reader.readByte() != 0;
    long[] hashes = new long[reader.readVarint(MAX_COUNT)];
    long[] firstSeconds = new long[hashes.length];
    for (int index = 0; index < hashes.length; index++) {
      hashes[index] = reader.readLong();
      firstSeconds[index] = reader.readVarint() + (index == 0 ? 0 : firstSeconds[index - 1]);
    }
    return new TagValues(hashes, firstSeconds, isAgreed);
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeByte(isAgreed ? 1 : 0);
    writer.writeVarint(hashes.length);
    for (int index = 0; index < hashes.length; index++) {
      writer.writeLong(hashes[index]);
      writer.writeVarint(firstSeconds[index] - (index == 0 ? 0 : firstSeconds[index - 1]));
    }
  }

  public int getCount() {
    return hashes.length;
  }

  public boolean isFull() {
    return hashes.length == MAX_COUNT;
  }

  /** Returns whether these are the first values of all shards, and not only of one. */
  public boolean isAgreed() {
    return isAgreed;
  }

  /** Returns whether the list was full before {@code second}. */
  public boolean isFullBefore(long second) {
    return isFull() && firstSeconds[MAX_COUNT - 1] < second;
  }

  public boolean containsHash(long hash) {
    for (long listedHash : hashes) {
      if (listedHash == hash) {
        return true;
      }
    }
    return false;
  }

  /** Returns {@code value}, or {@link #OTHER} if it has no row of its own in {@code second}. */
  public String selectRowValue(String value, long second) {
    return isFullBefore(second + 1) && !containsHash(hashValue(Utf8Slice.of(value)))
        ? OTHER
        : value;
  }

  public TagValues withValue(long hash, long firstSecond) {
    long[] newHashes = Arrays.copyOf(hashes, hashes.length + 1);
    long[] newSeconds = Arrays.copyOf(firstSeconds, hashes.length + 1);
    newHashes[hashes.length] = hash;
    newSeconds[hashes.length] = firstSecond;
    return new TagValues(newHashes, newSeconds, isAgreed);
  }

  public TagValues withAgreement() {
    return new TagValues(hashes, firstSeconds, /* isAgreed= */ true);
  }
}
