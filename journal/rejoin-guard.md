# The rejoin guard

## Problem

Raft assumes that a disk remembers its term, its vote and the entries that it acknowledged. In a Ratis prototype a
replica with an old copy of its disk voted, and 9 of 12 groups lost acknowledged entries. Ratis discounts only the
vote of a completely empty log. A replica cannot tell that its disk is old, so every start must be guarded.

## Options

1. **Rejoin as a listener, then promote.** In the prototype the promoted listener could not vote.
2. **Remove and add the member at each restart.** Needs a leader, so it cannot recover from a power loss on all brokers.
3. **A barrier entry.** The starting replica waits until the other two commit an entry without it. With no leader, all
   three stop, compare logs and start in order. That is two protocols, and the second needs agreement on a round while
   brokers keep failing. Not built.
4. **A floor.** Chosen. The replica asks both others for their term and last entry, and behaves as if its own disk held
   the maximum: it follows no leader of a lower term, votes only in higher terms, and supports no candidate whose log ends
   earlier. Whatever it has forgotten, it promised to one of them. One rule covers a restart, an old disk, an empty disk
   and a power loss everywhere, with no coordination. It needs a filter on Raft messages, hence
   [our own transport](replicated-log.md).

The price of 3 and 4 is the same: with one broker down, restarting a second stops their groups. Plain Raft would continue.

Reports include unsynced entries, because a leader can later commit one with an acknowledgement from before the wipe.
A power loss can remove such an entry from every log, which would make the floor unreachable. So the guard keeps asking
and takes each peer's lowest report; any report requested after the start is sufficient.

## What the simulation found

`GuardSimulation` runs the real guard around a minimal Raft, with delayed, lost and duplicated messages, one-way
partitions, power losses and rollbacks. Its invariants are `OneLeaderPerTerm`, `LeaderHoldsEveryCommittedEntry`,
`CommittedEntriesNeverChange` and `RecoversWithoutOperator`. Moves have [their own simulation](interrupted-moves.md).

- The first version had passed every multi-broker test and an argument on paper. Seed 75 broke `OneLeaderPerTerm`. A
  replica counted as rejoined once its log reached the floor, although its stored term could still be lower, so a
  later rollback of another replica erased that term from every disk. For the control group that would reuse an epoch.
  Rejoining now needs the term too.
- We then forbade a blank replica to vote until it had rejoined. That deadlocked: after a power loss it can hold the
  longest log, and then nobody may win. It now abstains only until its log reaches the floor.
- Without the leader-term check, the simulation needed 16,354 seeds to fail, so it was weak there. With per-link
  partitions and a fault rate that varies by seed, the three removed checks fail at seeds 307, 17 and 15.

With these fixes the guard passed 100,000 seeds of 3,000 steps. The test runs 1,500.

## What the real cluster found

- **Recovery discarded every replica.** A test passed, but its log showed all three control replicas moved aside.
  `recover` had planned from reports 200 ms old, in which a new group was still blank and leaderless, and each replica then
  found its log ahead of the recovery point. It now needs the same plan twice, 2.1 s apart, and a replica that takes part
  never discards its log.
- **A full restart in the middle of a move waited forever** (one of ten `RandomFaultTest` runs of 60 faults). The logs named
  the incoming replica as a member, and only a leader would start it. A broker now starts a replica that any log names.
- **One wiped disk stopped a group** (one of the next ten runs), because a new voter was blank too. Our first guess was that
  it had not passed its guard yet, so an incoming replica now stops being blank once a majority confirms that it is not a
  member. Twelve runs then passed, but the log showed another cause: the shard had moved away and straight back, and the broker
  deleted its old replica, on a stale report, just after the leader had counted on it. It now stops the replica first, and
  deletes it only on a later report.

## First boot or wiped disk

A replica is blank until it has caught up once. Two blank members beside a non-empty log stop the group. A cluster forms
only when every configured broker answers that it knows none, so two wiped brokers cannot found a second one.

## The epoch after a recovery

Agents that are unreachable cannot be asked for their epoch. Using the wall clock as the term needs no state, but trusts
the clock. We add 1,000,000 to the highest known term or epoch; with pre-voting, terms do not rise without a majority.

## Superseded

`GuardSimulation` is now part of [the core's simulation](cluster-core.md), and "blank" is now "uninitialized". The exemption of a replica
that takes part in a recovery was [wrong](recovery-protocol.md).
