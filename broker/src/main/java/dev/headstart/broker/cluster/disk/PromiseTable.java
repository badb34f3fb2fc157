package dev.headstart.broker.cluster.disk;

import dev.headstart.broker.cluster.topology.Topology;
import dev.headstart.core.net.Incarnation;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.RaftPromise;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The {@link RaftPromise} of each local replica, in memory that outlives the process but that no
 * rollback of a disk touches. Thread-safe; no method blocks.
 *
 * <p>A promise is <em>complete</em> if it covers all that any process has promised under this
 * broker's id. That holds from the moment when the replica rejoins or receives its {@link
 * StopProof}, until a process claims the id without this table. To make such a process visible, one
 * that inherits the table claims its predecessor's generation with the next nonce, whereas every
 * other claim raises the generation. So an inherited claim is the latest only while no other
 * process has come between.
 *
 * <p>The first row holds the claim, and each further row one group. A row ends with a checksum, so
 * one that SIGKILL has torn reads as empty.
 */
public final class PromiseTable {
  private static final int ROW_BYTES = 64;
  private static final int CHECKSUM_OFFSET = ROW_BYTES - Long.BYTES;

  /** Changes with the layout. */
  private static final long CHECKSUM_SEED = 0x4853_5052_4F4D_0001L;

  private static final int GENERATION = 0;
  private static final int NONCE = 8;

  private static final int COMPLETE = 0;
  private static final int TERM = 8;
  private static final int ENTRY = 16;
  private static final int COMMIT = 32;

  /**
   * What the previous process has left.
   *
   * @param claim the one with which {@code completeGroups} stay complete, or null
   */
  public record Inheritance(
      @Nullable Incarnation claim,
      Map<GroupId, RaftPromise> promises,
      Set<GroupId> completeGroups,
      List<KnownCommit> commits) {
    public static final Inheritance NONE = new Inheritance(null, Map.of(), Set.of(), List.of());
  }

  private final ByteBuffer rows;
  private final int firstLaneRow;
  private final List<GroupId> groups = new ArrayList<>(List.of(GroupId.CONTROL));

  /** {@code rows} has {@link #computeSize} bytes. */
  public PromiseTable(ByteBuffer rows) {
    this.rows = rows;
    for (int shard = 0; computeSize(shard) < rows.capacity(); shard++) {
      groups.add(GroupId.ofShard(shard));
    }
    firstLaneRow = groups.size() + 1;
    for (int lane = 0; lane < GroupId.LANE_ID_LIMIT; lane++) {
      groups.add(GroupId.ofLane(lane));
    }
  }

  public static int computeSize(int shardCount) {
    return (shardCount + 2 + GroupId.LANE_ID_LIMIT) * ROW_BYTES;
  }

  /**
   * Must be the first call of each process.
   *
   * @param saved the topology on the disk
   * @param remembered the last one that the previous process has saved. A disk without it has
   *     forgotten which processes it must refuse.
   * @param record the one on the disk. An earlier release writes none, and a rollback to it has
   *     given up the remembered commits, so the next upgrade needs a gap but no operator.
   */
  public synchronized Inheritance inheritPromises(
      int brokerId, @Nullable Topology saved, @Nullable Topology remembered, DiskRecord record) {
    boolean isSameCluster =
        saved != null
            && remembered != null
            && saved.clusterId().equals(remembered.clusterId())
            && saved.getShardCount() == remembered.getShardCount();
    for (int row = 0; row < rows.capacity(); row += ROW_BYTES) {
      if (!isSameCluster || rows.getLong(row + CHECKSUM_OFFSET) != computeChecksum(row)) {
        clearRow(row);
      }
    }
    Incarnation claim =
        new Incarnation(brokerId, rows.getLong(GENERATION), rows.getLong(NONCE) + 1);
    if (saved == null || remembered == null || !claim.isClaimed() || !saved.contains(remembered)) {
      claim = Incarnation.createUnclaimed(brokerId);
      recordClaim(claim);
    } else {
      writeClaim(claim);
    }
    Map<GroupId, RaftPromise> promises = new HashMap<>();
    Set<GroupId> completeGroups = new HashSet<>();
    List<KnownCommit> commits = new ArrayList<>();
    for (GroupId group : groups) {
      int row = getRow(group);
      if (group.kind() == GroupId.Kind.LANE
          && rows.getLong(row + TERM) == 0
          && rows.getLong(row + COMPLETE) == 0) {
        continue;
      }
      if (record.equals(DiskRecord.NONE)) {
        writePosition(row + COMMIT, EntryPosition.NONE);
        writeChecksum(row);
      }
      promises.put(group, readPromise(row));
      if (rows.getLong(row + COMPLETE) != 0) {
        completeGroups.add(group);
      }
      commits.add(new KnownCommit(group, readPosition(row + COMMIT)));
    }
    return new Inheritance(claim.isClaimed() ? claim : null, promises, completeGroups, commits);
  }

  /** Records a claim other than the inherited one, after which no promise is complete. */
  public synchronized void recordClaim(Incarnation claim) {
    groups.forEach(this::revokePromise);
    writeClaim(claim);
  }

  public synchronized void recordPromise(GroupId group, long term, EntryPosition entry) {
    int row = getRow(group);
    rows.putLong(row + TERM, Math.max(term, rows.getLong(row + TERM)));
    raisePosition(row + ENTRY, entry);
    writeChecksum(row);
  }

  public synchronized void recordCommit(GroupId group, EntryPosition entry) {
    raisePosition(getRow(group) + COMMIT, entry);
    recordPromise(group, entry.term(), entry);
  }

  /** {@code floor} covers what was promised without this table. */
  public synchronized void completePromise(GroupId group, RaftPromise floor) {
    rows.putLong(getRow(group) + COMPLETE, 1);
    recordPromise(group, floor.term(), floor.entry());
  }

  /** Returns the promise if it was complete. It then proves nothing to the next process. */
  public synchronized Optional<RaftPromise> revokePromise(GroupId group) {
    int row = getRow(group);
    boolean wasComplete = rows.getLong(row + COMPLETE) != 0;
    rows.putLong(row + COMPLETE, 0);
    writeChecksum(row);
    return wasComplete ? Optional.of(readPromise(row)) : Optional.empty();
  }

  private int getRow(GroupId group) {
    return ROW_BYTES
        * switch (group.kind()) {
          case CONTROL -> 1;
          case SHARD -> 2 + group.index();
          case LANE -> firstLaneRow + group.index();
        };
  }

  private void writeClaim(Incarnation claim) {
    rows.putLong(GENERATION, claim.generation()).putLong(NONCE, claim.nonce());
    writeChecksum(0);
  }

  private RaftPromise readPromise(int row) {
    return new RaftPromise(rows.getLong(row + TERM), readPosition(row + ENTRY));
  }

  /** The index is stored plus one, so that zeros mean {@link EntryPosition#NONE}. */
  private EntryPosition readPosition(int offset) {
    return new EntryPosition(rows.getLong(offset), rows.getLong(offset + Long.BYTES) - 1);
  }

  private void raisePosition(int offset, EntryPosition position) {
    if (position.isAtLeast(readPosition(offset))) {
      writePosition(offset, position);
    }
  }

  private void writePosition(int offset, EntryPosition position) {
    rows.putLong(offset, position.term()).putLong(offset + Long.BYTES, position.index() + 1);
  }

  private void clearRow(int row) {
    rows.put(row, new byte[ROW_BYTES]);
    writeChecksum(row);
  }

  private void writeChecksum(int row) {
    rows.putLong(row + CHECKSUM_OFFSET, computeChecksum(row));
  }

  private long computeChecksum(int row) {
    long checksum = CHECKSUM_SEED;
    for (int offset = row; offset < row + CHECKSUM_OFFSET; offset += Long.BYTES) {
      checksum = Long.rotateLeft((checksum ^ rows.getLong(offset)) * 0x9E37_79B9_7F4A_7C15L, 29);
    }
    return checksum;
  }
}
