# Moving shards between brokers

## Problem

Keyed state must move (drain, replacement, rebalancing) with a pause under 250 ms, and a group must regain three replicas
by itself. Workers hold no keyed state, so only brokers are concerned.

## Who knows the placement

| Option | Verdict |
|---|---|
| The configuration file | Cannot change at run time, and a wiped broker would trust an outdated one. |
| The control group's log | A broker needs the placement in order to rejoin that very group, and shards would depend on the controller. |
| **Each group's own log, with a merged copy on every broker** | Chosen. |

Every broker polls every other five times a second, and at once when a leader changes. The same report finds leaders,
detects failures, feeds the [rejoin guard](rejoin-guard.md) and carries the topology, in which the later configuration
entry wins. Safety never depends on that copy. The report, timer and planner threads of three brokers used 0.045 cores.

## Who decides

A coordinator would need its own failover. Instead every broker runs the same pure `MovePlanner`, which returns one move
for the whole cluster, and only that group's leader acts. If two views differ, two groups move at once, which is safe.

## How a replica moves

The new replica fetches a [snapshot](snapshot-transfer.md) and the tail while the group serves. Ratis makes it a voter by
joint consensus once it is within 20 entries; its default of 1,000 entries would be 10 s. A leader that leaves hands over
first, because Ratis would otherwise close it and wait for an election timeout.

Ratis rejects writes from the start of a leadership transfer until the target has the whole log. On an overloaded machine,
transfers to a follower that lagged ran into their 300 ms timeout, which pauses the shard for nothing. A planned transfer
now starts only once the target has synced what was committed 40 ms earlier.

## When

Drains and rebalancing wait while a burst is expected. Replacing a lost replica does not: a second failure could lose data,
and the copy comes from a follower. A broker counts as lost after 5 minutes, well past a reboot or a 90 s pause, because a
needless replacement copies a day of data. Rebalancing waits 30 s after a broker returns and 5 minutes after one resigned as
slow; otherwise a slow disk would get its leadership back and stall the shard again. The control group's leader is never
rebalanced, since each move starts a new epoch. These delays were reasoned, not tuned.

## Measured

On one shared machine at 600,000 messages/s, the longest output stall was 102 ms with a forced leadership move of the hot
shard, and 84 ms without.

Two moves of the hot shard to a fourth broker stalled 173 and 140 ms. The first missed the contract (p99 2.6 s) on a cluster
20 s old whose consumer had already lagged before the move; we did not separate the copy's cost from JIT warm-up.

On virtual machines with workers that really wait, transfers stalled 119, 380 and 724 ms. The 724 ms cluster had a backlog of
0.4 s. A new leader scores every uncommitted message again, behind the old leader's tasks in the workers' queues, which is the
likely cause. Handing finished scores to the successor would shorten that, and is not built.

[membership-acknowledgement.md](membership-acknowledgement.md) covers the durability of membership changes, and
[interrupted-moves.md](interrupted-moves.md) the faults during a move.
