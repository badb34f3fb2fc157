package dev.headstart.broker.shard.state;

import dev.headstart.core.io.CorruptDataException;
import dev.headstart.core.version.VersionRange;
import dev.headstart.core.version.VersionedFeature;

/**
 * The parts of a {@link Checkpoint}. Ids are stored, so once a release has written one, it keeps
 * its layout and is never reused.
 */
enum CheckpointSection {
  CLOCKS(1),
  RECORD_CLOCK(2),
  KEY_CLOCK(3),
  RETENTION_OVERRIDE(4),
  SCORE_MARKS(5),
  LOG_INDEXES(6),
  SERIES_MARKS(7),
  HISTORY_MARKS(8),
  CLUSTER_VERSION(9),

  REGISTERED_BATCHES(10),
  APPENDED_BATCHES(11),
  INCOMPLETE_BLOCKS(12),
  PRODUCER_EXPIRY(13),
  REGISTERED_EVICTIONS(14),
  APPENDED_EVICTIONS(15),
  ACTIVE_PRODUCERS(16),
  TENANT_PRODUCERS(17),

  KEYS(20),
  MATCH_INDEX(21),
  SERIES(22),
  PARKED_RECORDS(23),
  CORRECTIONS(24),
  OPEN_LABELS(27),
  TAG_VALUES(28),

  ARRIVAL_TIMES(30),
  REFUSAL_TIMES(31),
  INGRESS_SECOND(32),
  PRODUCER_ACTIVITY(33),

  OFFSET_GAPS(40),
  EXPIRED_TIMES(41),
  LANE_FLOORS(50),

  REGISTERED_REQUESTS(64),
  APPENDED_REQUESTS(65),
  INCOMPLETE_REQUESTS(66),
  REQUEST_EVICTIONS(67),
  REFUSED_REQUESTS(68),
  IDEMPOTENCY_KEYS(69, VersionedFeature.IDEMPOTENCY_KEYS.getClusterVersion());

  private final int id;
  private final int clusterVersion;

  CheckpointSection(int id) {
    this(id, 0);
  }

  /** Only a shard that has reached {@code clusterVersion} writes the section. */
  CheckpointSection(int id, int clusterVersion) {
    this.id = id;
    this.clusterVersion = clusterVersion;
  }

  static CheckpointSection fromId(int id) {
    for (CheckpointSection section : values()) {
      if (section.id == id && section.existsIn(VersionRange.getSupported().max())) {
        return section;
      }
    }
    throw new CorruptDataException("unknown shard checkpoint section " + id);
  }

  boolean existsIn(int activeVersion) {
    return clusterVersion <= activeVersion;
  }

  int getId() {
    return id;
  }
}
