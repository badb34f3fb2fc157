package dev.headstart.core.membership;

import java.util.List;

/** The answer to {@code POST /v1/admin/recover}: the groups that needed recovery. */
public record RecoveryResult(List<RecoveredGroup> groups) {
  /**
   * One recovered group.
   *
   * @param term the group's next leader has a higher term than this
   * @param lastIndex the end of the most recent surviving log; later entries are lost
   * @param missingIds the replicas that were unreachable or had lost their disks
   */
  public record RecoveredGroup(String name, long term, long lastIndex, List<Integer> missingIds) {}
}
