package dev.headstart.core.membership;

/**
 * What the brokers have yet to do after a change: the body of {@code GET /v1/admin/progress}.
 *
 * @param replicaMoves the changes of voters, including those in progress
 * @param bytesToCopy what those have yet to copy
 * @param unsettledGroups the groups without a leader, or with a reachable replica that is behind
 * @param remainingMs an estimate, which excludes the wait for a burst and for the unsettled groups
 * @param waitsForBurst whether an expected burst may delay the next step
 */
public record MoveProgress(
    int replicaMoves,
    long bytesToCopy,
    int leaderMoves,
    int lanesToAdd,
    int lanesToSeal,
    int unsettledGroups,
    long remainingMs,
    boolean waitsForBurst) {
  public boolean isComplete() {
    return replicaMoves + leaderMoves + lanesToAdd + lanesToSeal + unsettledGroups == 0;
  }
}
