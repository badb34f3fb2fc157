package dev.headstart.broker.cluster.disk;

import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Some committed entries of each group, mainly the first ones of its latest terms. They show that
 * all disks of a group are old, or that a returning disk has another history. Not thread-safe.
 */
public final class KnownCommits {
  private static final int MAX_ENTRIES_PER_GROUP = 16;

  private final Map<GroupId, NavigableSet<EntryPosition>> entries = new LinkedHashMap<>();

  public void addCommit(KnownCommit commit) {
    NavigableSet<EntryPosition> known =
        entries.computeIfAbsent(commit.group(), group -> new TreeSet<>());
    if (known.add(commit.entry()) && known.size() > MAX_ENTRIES_PER_GROUP) {
      known.pollFirst();
    }
  }

  /** Forgets the shards that a restore has removed, and the retired lanes. */
  public void retainGroups(Topology topology) {
    entries
        .keySet()
        .removeIf(
            group ->
                group.kind() == GroupId.Kind.LANE
                    ? topology.isRetired(group)
                    : group.index() >= topology.getShardCount());
  }

  public List<KnownCommit> listCommits() {
    List<KnownCommit> commits = new ArrayList<>();
    entries.forEach(
        (group, known) -> known.forEach(entry -> commits.add(new KnownCommit(group, entry))));
    return commits;
  }

  /** Returns the latest entry that some replica must hold. */
  public EntryPosition findLatest(Topology.Placement placement) {
    return streamRetained(placement).max(Comparator.naturalOrder()).orElse(EntryPosition.NONE);
  }

  /** True if the group has replaced the committed {@code entry} without a recovery. */
  public boolean contradictsEntry(Topology.Placement placement, EntryPosition entry) {
    // A placement has every recovery up to its version, but may lack later ones.
    return isRetained(placement, entry)
        && streamRetained(placement)
            .filter(placement.version()::isAtLeast)
            .anyMatch(known -> known.term() > entry.term() && known.index() <= entry.index());
  }

  private Stream<EntryPosition> streamRetained(Topology.Placement placement) {
    return Stream.concat(
            Stream.of(placement.version()),
            entries.getOrDefault(placement.group(), Collections.emptyNavigableSet()).stream())
        .filter(entry -> isRetained(placement, entry));
  }

  private static boolean isRetained(Topology.Placement placement, EntryPosition entry) {
    return placement.recoveries().stream().noneMatch(recovery -> recovery.excludes(entry));
  }
}
