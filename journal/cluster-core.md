# One coordinator per broker

## Problem

Liveness, incarnations, guards, moves and recovery ran on the poll timer, the report thread, the membership loop, the admin thread and each
replica's thread. Safety depended on comments such as "read before the logs" and "last, because an answer can supersede". A second loop
polled the same brokers for disk state and statistics. The simulation shared three classes with production and imitated the rest; it had no
snapshots, no `recover` and no incarnations, and both faults in [recover](recovery-protocol.md) were in what it left out.

## Options

| Option | Verdict |
|---|---|
| One lock around the existing classes | Not built. Reading a log can block, and the simulation would still imitate the protocol. |
| Brokers push reports, with an echo of what they last heard | Not built. A reply to a poll reaches a broker whose address is not known yet, which a replacement needs. |
| The core serves polls from its last periodic sample | Rejected on paper: the sample can predate an acknowledgement that the rejoining replica has forgotten. |
| **One core; a sample is an action, and answers only the polls that preceded it** | Chosen. |

Two requests disappeared. "Save this topology" became one bit in the poll's response, which also tells the guard that its incarnation is saved.
"Recover this group" became a field of the response, so it needs no retry.

## Size

The target was fewer lines, and it was missed. The replaced main sources had 3,536 lines, and their successors about 4,700. The additions
are the event and action types, the second phase of `recover`, the hand-over, the disk probe and the migration of the topology file. The code that runs
the actions also costs more than calls between threads did.

## The simulation

Three to five brokers, two groups, 60 s of faults per seed in virtual time. Every action takes effect after its own random delay. A planted bug is a
duty that the simulated broker neglects, so production code has no switch for it.

| Planted bug | Failing seeds of 1,000, independent faults | Of 200, after the changes below |
|---|---|---|
| Follows a leader below the floor | 0 | 38 |
| Follows the leader of an unknown recovery | 0 | 16 |
| Votes in a forgotten term | 1 | 6 |
| Votes for a log below the floor | 413 | not counted |
| Ignores incarnations | 2 | 20 |
| Keeps an abandoned log | 28 | 34 |

The first version passed 1,000 seeds and could not see half of the bugs. Three changes, not measured separately, made it useful: a cut-off leader no longer steps
down by a timeout, the length of a term varies by seed, and one compound fault lets two replicas commit, makes one of them lose its data and cuts
the third off from the other. The code without a planted bug then failed 8 of 1,500 seeds; [seven were real](recovery-protocol.md). The model had two
gaps of its own: a rejected append carried no term, and a former leader never synced its last entry.

The final code passed 5,000 seeds, with 10,973 moves and 3,357 recoveries. The test runs 120.

The simulation replaces `GuardSimulation` and `MembershipSimulation`, whose pinned seeds mean nothing in the new model. `RejoinGuardTest` keeps their cases.

## Two copies on one machine

Only the first placement and planned moves compared machines. A replacement that started on another replica's machine formed a majority with it.

| Option | Verdict |
|---|---|
| The rejoin guard blocks one of the two | Not built. It needs a tie-break, an exception for a move within one machine, and stops the group if the blocked replica has the longest log. |
| The leader counts machines instead of voters | Not built: Ratis computes the commit index. |
| **Brokers on one machine exchange no Raft message** | Chosen. A leader commits only what it has synced itself, so every commit spans two machines. The check has no state. |

The layout reports the shared machine, and the planner moves that replica like a lost one.

## Threads

| Thread | Does | Blocks |
|---|---|---|
| `cluster` | Runs the core. After an exception the broker exits. | No |
| `cluster-sample` | Reads the local replicas for a poll | On a log's lock |
| `cluster-disk` | Saves the topology and probes the disk | Yes |
| `replica-lifecycle` | Starts, stops and deletes replicas, in the core's order | Yes |
| `GROUP-replica` | Loads the log, saves and installs snapshots, repairs files | Yes |
| Ratis's, per group | Append, vote and apply. Each message is checked against the view. | Yes |

A replica goes from `STARTING` through `WAITING` and `CATCHING_UP` to `ACTIVE` as it passes the
[rejoin guard](../docs/recovery.md#restarts). Each start is a run with a random id, and the view grants nothing to an earlier run.

## The protocol in 0.3

Each broker has one `ClusterCore`, without I/O, threads or clock. `handleEvent(event, nowNs)` returns actions and replaces an
immutable `ClusterView`, which is all that other threads read. The view is in force before any action starts.

Every broker polls every other each 100 ms, or [each 300 ms](idle-brokers.md) if both are steady members of a cluster of more than three. The response holds its topology, replicas, disk state, fitness and shard
statistics. A broker without a response for 1 s is unreachable.

### Connections

`PeerRpc` carries every call between brokers. Each `TrafficClass` has its own connections, so a heartbeat never waits behind data.
One handshake per connection, also from agents and workers, exchanges the cluster id, incarnation and machine id, and picks the highest
common protocol version. `LeaderClient` retries a call at its group's current leader.

### Topology

The topology holds the cluster id, the brokers, their incarnations, and each group's voters and recoveries. A broker needs it to find
its groups, so it is in no Raft log: each broker stores a copy, and polls merge the copies in any order. It only describes the groups,
whose own logs decide who votes. The file has format version 3, and version 2 is converted when it is read.

`recover` first makes a majority store a term 1,000,000 higher, and only then adds the recovery to the topology. A replica
follows no leader across such a gap before it has heard of that recovery and compared its log with the surviving one.

### Incarnations

An incarnation is one process's claim to a broker id: a generation and a random number, of which the highest wins. Raft messages pass
only between the latest incarnations, and only between different machines. A rejoin guard counts a peer's report only after that peer
has saved the new incarnation, so the report covers everything that the predecessor did.

### Unfit leaders

A leader hands over to a caught-up follower that has been fitter for 0.4 s, even in a burst. If all replicas are equally unfit,
nothing moves. A broker that has handed over takes no such leadership from another unfit one for 30 s.

| Leader of | Is less fit than a follower if |
|---|---|
| A shard | It reaches fewer than half as many workers. A worker drops out after 0.8 s without an answer to a task. |
| The control group | It reaches fewer than half as many agents. An agent drops out after 3 s of silence. |
| Any group | Its disk has failed, it is stopping, or one of its threads threw an unchecked exception in the last 30 s. |

`CoreSimulationTest` runs the core around a model of Raft, with moves, snapshots, partitions, old disks, duplicate ids and `recover`.
It checks named invariants, and that it finds six planted bugs. `-Dcluster.seeds` lengthens it.
