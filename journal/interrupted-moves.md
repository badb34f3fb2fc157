# Faults during a move

## Problem

The [rejoin guard's](rejoin-guard.md) simulation had three fixed replicas. Moves were tested only on real sockets, at less than one
fault a second.

`MembershipSimulation` runs the real guard, `ReplicaAssignment` and `InterruptedMove` on four or five brokers, with joint consensus,
polled placements, and stale former members. It copies three rules from Ratis's source that textbook Raft lacks:

- A voter refuses a candidate that its own latest configuration does not list as a new voter.
- An outgoing replica closes itself instead of campaigning.
- A server that starts outside either list of a joint configuration neither votes nor campaigns until a leader contacts it.

The older simulation now shares that model. Its three removed checks still fail at seeds 307, 17 and 15.

## A former member voted twice

The guard assumed that a replica outside the group "has promised nothing", and gave it no floor. That holds for an incoming replica,
and not for a wiped outgoing one. It supported a member that had missed the move: two leaders in one term, or changed committed
entries. 3 of 60,000 seeds failed (16421, 25405 and 56342, now part of the test). The rule had been our wrong first guess at another
bug, and had stayed in the code.

| Attempt | Result |
|---|---|
| One rule for all: a floor, and blank until it is reached | No safety violation in 150,000 seeds, but 8,486 stopped with "2 replicas have lost their disks", because the incoming replica counted as one. |
| **A floor for all; only the blank flag is cleared early** | Chosen. |

Our first fault model allowed the next rollback as soon as the last victim was out of the group. Seed 8850 then broke an invariant with
what we read as a rolled-back former member and a wiped member together. The model and the documented limit now count former members.

## Groups that never elected a leader again

1,250 of the first 20,000 seeds did not recover, most of them in joint consensus. If the outgoing replica has the most recent log, it
sets everyone's floor and cannot be elected. If a remaining replica is wiped, it abstains, and the restarted outgoing and incoming
replicas do not vote. `recover` found no lost disk and did nothing. `InterruptedMoveTest` reproduced both on real Ratis.

| Option | Verdict |
|---|---|
| Leave the outgoing replica out of the floor | Unsafe: it and a rolled-back leader may be the only ones that had a committed entry. |
| Let `recover` continue from an electable log | Needs an operator after a plain power loss, and can discard acknowledged entries. |
| Document a manual copy of the replica's directory | Loses nothing, but needs an operator. |
| **Replicas copy the most recent log** | Chosen. It holds every committed entry of the log that it replaces. |

The copy starts after 20 election timeouts without a leader, and only if the logs name more than three brokers, so a group that is not
moving never takes this path. It is verified before one rename commits it; otherwise one corrupt source could replace every good log.

A smaller cause: the guard kept the report of an incoming replica that had crashed and that no other log named, so its floor stayed
out of reach (seed 157 of the first model). It now discards such a report.

The final code passed 200,000 seeds of 10,000 steps, with 268,300 completed moves. The test runs 1,000. Deleting a replica on a stale
report, the bug that `RandomFaultTest` had needed ten runs to find, fails at seed 164. Four `RandomFaultTest` runs of 60 faults passed and
never needed a log copy: a real joint configuration is far shorter than a simulated one.

The simulation has no snapshots, no `recover` and no duplicate ids.

## A copy that never ended

`HandoffTest` timed out on two cores, with a move still running after 60 s. The log showed incoming replicas fetching a new snapshot about
once a second. The leader kept three snapshots of log, 300 ms at the test's interval, so the entries after each fetched snapshot were purged
before the replica had restarted. The defaults allow the same when `snapshot_log_size` triggers snapshots in quick succession. A test that
delays each restore by 2 s reproduced it.

Replicas now keep 10 s of log while a peer reports that it is catching up. Keeping it always would cost disk at the peak for nothing, and
keeping it without a limit would let one failed replica fill the other two disks. The 10 s is reasoned, not tuned: the fetcher's last pass
takes at most 3 s, and the rest is for the restart.

## Found by reading

Each was reproduced by a failing test before its fix.

| Fault | Fix |
|---|---|
| The topology kept only the latest recovery. After a second one, a returning broker kept entries that the first had given up. | A recovery links to its predecessor. The field is optional, so the file's format version is unchanged. |
| An empty replacement that took part in a recovery exempted its id for good, and so the lost disk when that returned. | Only holders of the chosen log are exempt. |
| A second process with a running broker's id passed the guard, and peers alternated between the two addresses. Two voters with one id can form disjoint majorities. | Peers accept one address per id, and a refused process stops its replicas. A durable incarnation number would also settle which one wins after a peer restarts; not built. |
| `recover` ignored a lost incoming replica, for which every guard waited. | It names that broker. |
| An incoming broker could be removed, after which nobody polled it. | The removal answers 503 until the move has ended. |
| A recovery between a log copy's commit and the next start raised the term in the directory that the start then replaced. | The copy is installed at once. |
| `plan` omitted the 10 s of log. At the defaults, three snapshot intervals already span 10.5 s of 600,000 messages/s, so only a higher byte rate or a smaller `snapshot_log_size` was undersized. | It adds the excess. |

## Changed assertions

A model that did not write these changes checked each of them.

| Change | Verdict |
|---|---|
| `RejoinGuardTest.replacementNeedsOnlyAMajorityOfTheMembers` no longer expects an empty replica outside the group to have rejoined. | The old assertion was wrong: a wiped former member gives the guard the same inputs, and rejoining drops the floor. With the old rule restored, seeds 16421 and 25405 violate `OneLeaderPerTerm`, and 56342 `CommittedEntriesNeverChange`. The replacement still requires that two intact reports suffice, but had left the result of `updateFloor` unchecked. It now requires false below the floor and true at it, and fails under the old rule. |
| `InterruptedMoveTest` repeats a command until its refusal has the expected reason. | As strict about the outcome: any attempt that succeeds fails the test. Only the reason may be late. |
| `GuardSimulation` moved to the shared model. | Its seeds, step limits, fault rates and invariants are unchanged, and it still detects each removed check. |

## Superseded

[One simulation of the production core](cluster-core.md) replaced both simulations. The exemption of the chosen log's holders was
[wrong](recovery-protocol.md). An uninitialized replica without a leader now copies the most recent log outside a move too.
