package dev.headstart.replication;

/**
 * Identifies one replicated log.
 *
 * @param kind the state machine that the group runs
 * @param index the shard number, or 0 for the control group
 */
public record GroupId(Kind kind, int index) {
  public static final GroupId CONTROL = new GroupId(Kind.CONTROL, 0);

  /** The state machine that a group runs. */
  public enum Kind {
    CONTROL,
    SHARD
  }

  public static GroupId ofShard(int shard) {
    return new GroupId(Kind.SHARD, shard);
  }

  /** The inverse of {@link #toString}. */
  public static GroupId parseName(String name) {
    return name.equals(CONTROL.toString())
        ? CONTROL
        : ofShard(Integer.parseInt(name.substring("shard-".length())));
  }

  /** Returns {@code control} or {@code shard-N}, which is also the group's directory name. */
  @Override
  public String toString() {
    return kind == Kind.CONTROL ? "control" : "shard-" + index;
  }
}
