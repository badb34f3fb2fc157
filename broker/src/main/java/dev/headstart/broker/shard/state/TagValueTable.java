package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.MatchTag;
import dev.headstart.broker.shard.TagValues;
import dev.headstart.core.codec.BinaryWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The {@link TagValues} of each match on one shard. They last as long as the match's rows, unless
 * more recent matches need the memory. The apply thread writes; any thread reads.
 */
public final class TagValueTable {
  static final long MAX_BYTES = 32 << 20;

  private static final int ENTRY_OVERHEAD_BYTES = 160;
  private static final int VALUE_BYTES = 2 * Long.BYTES;

  /** How a value is counted. */
  enum Verdict {
    /** It has its own row. */
    LISTED,
    /** It is beyond this shard's list, but another shard may have seen it early enough. */
    UNDECIDED,
    OTHER
  }

  /** One tag of a match. {@code needsAgreement} tells that a value was undecided. */
  private record TagEntry(String tag, TagValues values, boolean needsAgreement) {}

  /** The tags of one match, whose list is replaced and never modified. */
  static final class MatchEntry {
    private final String match;
    private volatile List<TagEntry> tags = List.of();
    private long lastSecond;

    private MatchEntry(String match) {
      this.match = match;
    }

    private TagEntry findTag(String tag) {
      for (TagEntry entry : tags) {
        if (entry.tag().equals(tag)) {
          return entry;
        }
      }
      return new TagEntry(tag, TagValues.NONE, /* needsAgreement= */ false);
    }

    private long estimateBytes() {
      long byteCount = ENTRY_OVERHEAD_BYTES + 2L * match.length();
      for (TagEntry entry : tags) {
        byteCount += ENTRY_OVERHEAD_BYTES + (long) VALUE_BYTES * entry.values().getCount();
      }
      return byteCount;
    }
  }

  private record CapturedEntry(String match, long lastSecond, List<TagEntry> tags) {}

  /** In order of the last second with a label. */
  private final Map<String, MatchEntry> entriesByMatch = new LinkedHashMap<>();

  private final Set<MatchTag> unagreedTags = new LinkedHashSet<>();
  private long heldBytes;

  /** Returns the values of each of the match's tags. */
  public synchronized Map<String, TagValues> findValues(String match) {
    Map<String, TagValues> valuesByTag = new HashMap<>();
    MatchEntry entry = entriesByMatch.get(match);
    if (entry != null) {
      entry.tags.forEach(tag -> valuesByTag.put(tag.tag(), tag.values()));
    }
    return valuesByTag;
  }

  public TagValues findValues(MatchTag tag) {
    return findValues(tag.match()).getOrDefault(tag.tag(), TagValues.NONE);
  }

  /** Returns tags that need a {@link ShardCommand.AgreeTagValues}, the oldest first. */
  public synchronized List<MatchTag> listUnagreedTags(int limit) {
    return unagreedTags.stream().limit(limit).toList();
  }

  synchronized long getHeldBytes() {
    return heldBytes;
  }

  /** Returns the entry of a match with a label in {@code second}, until {@link #expireMatches}. */
  synchronized MatchEntry openMatch(String match, long second) {
    MatchEntry entry = entriesByMatch.get(match);
    if (entry == null) {
      entry = new MatchEntry(match);
      heldBytes += entry.estimateBytes();
    } else if (entry.lastSecond == second) {
      return entry;
    }
    entry.lastSecond = second;
    entriesByMatch.remove(match);
    entriesByMatch.put(match, entry);
    return entry;
  }

  /** Lists the value with {@code hash} if it is new and the list is not full. */
  Verdict admitValue(MatchEntry match, String tag, long hash, boolean isOnlyShard) {
    TagEntry entry = match.findTag(tag);
    TagValues values = entry.values();
    if (values.containsHash(hash)) {
      return Verdict.LISTED;
    } else if (!values.isFull()) {
      replaceTag(
          match,
          new TagEntry(tag, values.withValue(hash, match.lastSecond), /* needsAgreement= */ false));
      return Verdict.LISTED;
    } else if (isOnlyShard || values.isAgreed()) {
      return Verdict.OTHER;
    } else if (!entry.needsAgreement()) {
      replaceTag(match, new TagEntry(tag, values, /* needsAgreement= */ true));
    }
    return Verdict.UNDECIDED;
  }

  /** Has no effect unless the tag needs an agreement. */
  synchronized void applyAgreement(MatchTag tag, TagValues values) {
    MatchEntry match = entriesByMatch.get(tag.match());
    if (match != null && unagreedTags.remove(tag)) {
      replaceTag(
          match, new TagEntry(tag.tag(), values.withAgreement(), /* needsAgreement= */ false));
    }
  }

  /**
   * Removes the matches without a row from {@code earliestSecond} on, and the oldest beyond the
   * limit.
   */
  synchronized void expireMatches(long earliestSecond) {
    for (Iterator<MatchEntry> entries = entriesByMatch.values().iterator(); entries.hasNext(); ) {
      MatchEntry oldest = entries.next();
      if (oldest.lastSecond >= earliestSecond && heldBytes <= MAX_BYTES) {
        return;
      }
      entries.remove();
      heldBytes -= oldest.estimateBytes();
      oldest.tags.forEach(tag -> unagreedTags.remove(new MatchTag(oldest.match, tag.tag())));
    }
  }

  synchronized void captureState(Checkpoint.Builder checkpoint) {
    if (entriesByMatch.isEmpty()) {
      return;
    }
    List<CapturedEntry> captured =
        entriesByMatch.values().stream()
            .map(entry -> new CapturedEntry(entry.match, entry.lastSecond, entry.tags))
            .toList();
    checkpoint.addDeferredSection(
        CheckpointSection.TAG_VALUES,
        writer -> writer.writeList(captured, TagValueTable::writeEntry));
  }

  void restoreState(Checkpoint checkpoint) {
    checkpoint.readSection(
        CheckpointSection.TAG_VALUES,
        reader -> {
          for (int matchCount = reader.readInt(); matchCount > 0; matchCount--) {
            MatchEntry match = openMatch(reader.readString(), reader.readLong());
            for (int tagCount = reader.readInt(); tagCount > 0; tagCount--) {
              replaceTag(
                  match,
                  new TagEntry(
                      reader.readString(), TagValues.readFrom(reader), reader.readByte() != 0));
            }
          }
        });
  }

  private static void writeEntry(CapturedEntry entry, BinaryWriter writer) {
    writer.writeString(entry.match());
    writer.writeLong(entry.lastSecond());
    writer.writeList(
        entry.tags(),
        (tag, target) -> {
          target.writeString(tag.tag());
          tag.values().writeTo(target);
          target.writeByte(tag.needsAgreement() ? 1 : 0);
        });
  }

  private synchronized void replaceTag(MatchEntry match, TagEntry replacement) {
    heldBytes -= match.estimateBytes();
    List<TagEntry> tags = new ArrayList<>(match.tags);
    tags.removeIf(entry -> entry.tag().equals(replacement.tag()));
    tags.add(replacement);
    match.tags = List.copyOf(tags);
    heldBytes += match.estimateBytes();
    if (replacement.needsAgreement()) {
      unagreedTags.add(new MatchTag(match.match, replacement.tag()));
    }
  }
}
