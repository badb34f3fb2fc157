package dev.headstart.replication;

/**
 * Identifies one replicated log.
 *
 * @param kind the state machine that the group runs
 * @param index the number of the shard or lane, or 0 for the control group
 */
public record GroupId(Kind kind, int index) {
  public static final GroupId CONTROL = new GroupId(Kind.CONTROL, 0);

  /** A cluster never reuses a lane's number, and all are below this. */
  public static final int LANE_ID_LIMIT = 1024;

  /** The state machine that a group runs. */
  public enum Kind {
    CONTROL,
    SHARD,
    LANE
  }

  public static GroupId ofShard(int shard) {
    return new GroupId(Kind.SHARD, shard);
  }

  public static GroupId ofLane(int lane) {
    return new GroupId(Kind.LANE, lane);
  }

  /** The inverse of {@link #toString}. */
  public static GroupId parseName(String name) {
    if (name.equals(CONTROL.toString())) {
      return CONTROL;
    }
    int index = Integer.parseInt(name.substring(name.indexOf('-') + 1));
    return name.startsWith("lane-") ? ofLane(index) : ofShard(index);
  }

  /** Returns {@code control}, {@code shard-N} or {@code lane-N}, which also names its directory. */
  @Override
  public String toString() {
    return switch (kind) {
      case CONTROL -> "control";
      case SHARD -> "shard-" + index;
      case LANE -> "lane-" + index;
    };
  }
}
