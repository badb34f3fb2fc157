# A replaced broker that returns

## Problem

A process with an empty disk may take the id of a broker that is only frozen or partitioned. The old process was meant to stop its
replicas when a poll told it so. Nothing checked the sender of a Raft message, so until then the id had two voters.

`ReplacedBrokerTest` has brokers A and B, the old process C and its replacement. All four cases failed at the first run:

| Case | Result |
|---|---|
| C's polls are dropped, and a partition separates {A, C} from {B, replacement} | Both sides acknowledged different values at the same positions. |
| The replacement has C's address, as with a reassigned host name | The same. No poll could reveal the conflict, so it had no time limit. |
| A restarts, and hears only from C and B | The same: A had kept the accepted address only in memory. |
| A restarts with an old copy of its disk, and its guard takes C's report | A and B committed without entries that only the replacement still held. |

Reading the code had suggested only the first, a window of one poll.

## Options

| Option | Verdict |
|---|---|
| Check the sender's address in each Raft request | Not built. Covers only the first case, and not the replies of a process that a peer still dials. |
| A lease that each poll renews | Not built. Safety would depend on clocks, and a process can freeze between the check and the send. |
| A new Raft member id for each empty disk | Not built. Needs a leader, and cannot detect a copied disk. |
| **An incarnation per process, in the topology** | Chosen. 40 bytes per Raft request. |

An incarnation is a generation and a random number, and the highest wins a merge of topologies.

1. A Raft request names the incarnations of its sender and its receiver. The receiver refuses it unless both are the latest that it
   knows. It checks again before it replies, because a report can overtake a queued append.
2. The [rejoin guard](rejoin-guard.md) takes a report only from a peer that had already saved this process's incarnation. Whatever
   that peer exchanged with the predecessor is then in the report, and nothing can follow.
3. The guard drops the reports of a peer whose incarnation has changed.
4. A superseded process stops its replicas. It may claim the id again, with new guards, and is then an old copy of the disk.

Who claims an id affects only availability. A process claims it when a peer polls it, and peers poll one address per id.

## Price

A starting broker waits for a poll, and for each peer's next save of the topology. A peer that cannot write therefore blocks the guard,
like one that is down. Requiring the save on only one peer was rejected on paper: the other could answer from memory, restart, and pass
its own guard with the old process before the first had heard of the claim.

The wait is short with real processes. One shared machine (16 cores, load average about 25), three brokers with almost no data, both builds
at the same time. Each figure is the median of six, from the launch until `/readyz` stops waiting for the replicas:

| Restart after SIGKILL | Without incarnations | With them |
|---|---|---|
| One broker, same disk | 2.53 s | 2.55 s |
| One broker, empty disk | 2.46 s | 2.48 s |
| All three | 3.81 s | 3.93 s |

A peer whose writes fail already blocked the guard of every group with traffic, because a failed replica reports no log. Now it also blocks
an idle group.

## Limits

The simulations have no incarnations. A broker that joins a group after the replacement has passed its guard learns the incarnation
from its polls, and not from the group's log.

From reading the code: if a partition lets two processes with one id each reach a different peer, they keep superseding each other until it
ends or one stops. Neither stays caught up meanwhile.

## Superseded

[The core's simulation](cluster-core.md) has incarnations. They are now sent once per connection.
