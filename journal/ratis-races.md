# Races in Ratis 3.3.1

Test counts are from a shared, loaded machine. "By reading" means that we did not reproduce the fault.

## A batch got 200 and never appeared

A Ratis follower checks an append's term under the division's monitor, releases the monitor, and then adds the entries to its log. In
between, it can vote for a candidate that lacks them. It then acknowledges them to the old leader, which commits. One thread pause of
260 ms lost a batch in release 0.1 (RATIS-2644). The old leader never rejoined, because Ratis does not truncate a committed entry.
No fault run had found it: they pause whole processes, and the race needs one thread paused while another runs.

| Option | Result |
|---|---|
| Upstream's fix: read the term again after the fsync, without a lock | Still races: a vote is decided before the term rises. |
| Hold the monitor for the whole call | By reading, a deadlock: the call waits for the election thread, which takes the monitor. |
| A. Read the term again after the fsync, under the monitor | Prevents the loss. The delayed entries still enter the log of a node that may have become a leader since, and by reading could truncate its entries. |
| B. Run votes and forced elections on the append thread | Prevents the loss and the late write. A vote waits for earlier appends to reach memory, but not for their fsync. A paused append thread delays an election that needs this vote. |
| **A and B** | Chosen. A costs one thread handoff per append, which we did not measure. |

`InboundRpcTest` has one deterministic test for each of A and B. `RandomPauseTest` pauses threads at Ratis's log statements and at
each acquisition of its log lock, while it delays the leader's links. Each seed has 12 rounds.

| Version of the test | Failing seeds without A and B | Only A | Only B | Both |
|---|---|---|---|---|
| Pause at one of a thread's first 8 points | 0 of 10 | 0 of 10 | 0 of 10 | 0 of 20 |
| Choose the kind of point first | 0 of 10 | 0 of 10 | 0 of 10 | 0 of 12 |
| Also delay the successor's appends, whose truncation made the late acknowledgement fail | 3 of 17 | 0 of 10 | 0 of 10 | 0 of 12 |
| **Usually deliver only one append**: the reply to a second deposed the leader before it committed | 8 of 12 (seeds 0 to 2, four runs, each run failed) | not run | not run | 0 of 20 |

So the first two versions passed and proved nothing. The failures are replicas with different applied values.

A replica that release 0.1 left with a conflicting committed entry now rejoins: the leader sees a mismatch at that follower's commit
index, logs an error and makes it install a snapshot. The entries that only it held are discarded.

## Upstream changes after 3.3.1

We found and read the commit of each of these 25. The last four were pull requests that had not been merged.

| RATIS | Defect | Here |
|---|---|---|
| 2644 | Above | Guarded. |
| 2645 | After a failed write of the term file, the server continues with the term in memory. A candidate stays one for ever. | **Reproduced; guarded.** No acknowledgement unless the term is on disk, and the node restarts. |
| 2646 | A leader that learns of a higher term steps down only later, and waits for its appenders under the monitor. | Costs time only: we use no leases, and our appenders never take the monitor. |
| 2761 | The election thread locks a wrapper instead of the server. | **Reproduced; guarded.** A delayed thread led a term that it had not won. We count the votes again before a term's first entry. It can also raise a leader's term (simulated), so each append checks the term. |
| 2647 | An asynchronous flush ignores its failure. | Asynchronous flush is off. |
| 2711 | `read(byte[])` counts its bytes twice. | Ratis reads through a `DataInputStream`, which never calls that overload. |
| 2717 | A record within a few bytes of the size limit cannot be read back. | The limit is 1 KiB above our largest entry. Tested. |
| 2902 | Installing a snapshot drops queued writes. A failed truncation is ignored. | We install snapshots with Ratis closed. After a failed truncation the next write stops the server, unacknowledged. Tested. |
| 2906 | A write at index 0, or after a truncation, completes before its fsync. | **Reproduced; was already guarded** by the check of the flush index, which had no test. The leader resends after 50 ms. |
| 2910 | A failed assertion leaves an index lowered. | The commit index is compared under its lock first. On the log writer, the assertion stops the server. |
| 2806 | `ADD` mode drops listeners. | We use neither. |
| 2814 | A retried call id waits for ever. | No call id is retried. |
| 2821 | Ratis's request builder reads the next index twice. | `PipelinedAppender` builds its own requests, on one thread. |
| 2843 | The follower cache misses, or keeps the state of a restarted appender. | Misses cost time only. Ratis restarted our appender after an `Error`; now the node fails instead. |
| 2851 | Snapshot RPCs lack call ids. | We do not use them. |
| 2719 | Closing the log deadlocks with the cache eviction thread. | **Guarded**, by reading: we stop that thread first, through reflection. The test checks the order. |
| 2722 | A write that `preAppend` rejects leaks its permit. | Our only rejection also ends the term, and the permits with it. Sizes are checked earlier. |
| 2731 | Closing hangs if the apply thread fails meanwhile. | **Reproduced; guarded** for our state machines: `applyTransaction` never throws, and [a close stops the thread after 1 s](storage-errors.md). |
| 2830 | A leader yields to an unreachable peer of higher priority. | We set no priorities. |
| 2834 | A transfer that fails at once blocks all writes. | [Was already guarded](replicated-log.md). Tested. |
| 2849 | Replies to concurrent transfers lack call ids. | Our transport matches replies itself. |
| 2883 | An old transfer's timeout ends a newer transfer. | **Can happen; not guarded.** The transfer fails up to two election timeouts early, and writes resume or the leader steps down. |
| 2903 | A heartbeat reply gives no durable match index. | An empty append confirms only the follower's commit index. |
| 2911 | Asynchronous flushes complete out of order. The log writer closes the log under a lock that a blocked producer holds. | The first is off. For the second, by reading, the writer's queue is now larger than what can be in flight. Not tested. |
| 2914 | `REPLIED_INDEX` reads announce an uncommitted index. | We keep the default, `COMMIT_INDEX`. |

We judged the other later commits to the server mostly by title. They concern Ratis's own reads, leases, gRPC, metrics and refactoring.

## Two more defects, found while reading

**A new leader drops an uncommitted joint configuration.** Its first entry lists only the new voters; upstream's main branch does the
same. In a move from {0, 1, 2} to {0, 1, 3}, broker 0 then committed and was elected with broker 3 alone, while 1 and 2 knew nothing of the
move and formed a majority of their own. `LeaderElectionTest` shows both with the guard removed.

| Option | Verdict |
|---|---|
| Add one voter, then remove one | All majorities overlap. But a stable group of four needs three replicas, and every planner would have to handle it. |
| Replace the first entry through reflection | A crash could leave the original on disk. |
| **Also require a majority of the previous voters**, for votes and commits, until the joint entry is known to be committed | Chosen: `JointConsensus`. Ratis no longer contacts the outgoing replica in a second such election, so that one needs both remaining replicas. |

**A delayed duplicate append erases later configurations** from memory, although the log keeps them. Appends use parallel connections, so
this order is possible. `InboundRpc` turns an append whose entries are all stored into an empty one.

## Failures of threads and disks

| Fault | Before | Now |
|---|---|---|
| A close during an election or a vote | The term's file was written after the close had returned. | The close waits for the division's monitor, for up to 10 s. |
| An unchecked exception in Ratis's commit thread | The leader sent heartbeats, committed nothing and could not step down. | The node's thread group fails the node. |
| Any failure while the replica's thread copies a snapshot | The node could keep leading until the copy ended. | A failed node closes itself. |
| The log writer dies or hangs while one follower is down | The leader reported that it was caught up. | It compares itself with its most advanced follower. |
| A failed write of the snapshot manifest | The replica restarted with a new rejoin guard, which waits for every member. | Retried after 1 s, without a restart. |
| Any other write error | The same | The node restarts. It keeps its guard if the disk still has the term, vote and log length that the failed node had (`DurableState`). |
| A linkage error or a locked directory at start | Treated as a corrupt log | Only other load failures start the repair, which cuts where two reads agree on a bad record. |

Our first idea was to retry every snapshot failure. That is wrong for the state files: after a failed fsync, Linux may report success
for pages that it has dropped. So that failure restores the files from the last snapshot and the log.

`Freshness` and `LagTimer` both sampled a leading index and timed a trailing one, and are now `IndexLag`. `HealthMonitor` makes every
decision from it. `QuorumTracker` stays separate: it counts majorities for votes, commits and reads.

## Before an upgrade

A broker refuses any Ratis jar but 3.3.1. Read the upstream changes to `RaftServerImpl`, `LeaderElection`, `LeaderStateImpl` and
`raftlog.segmented`, change `RatisInternals.SUPPORTED_VERSION`, and run `mvn -pl replication -am test -Dheadstart.pause.seeds=100`.
Also run `FileFaultTest` with `-Plong-tests`. `RatisInternals.closeOpenSegment` calls private methods by name, which `OpenSegmentTest` covers. The tests find Ratis's threads by name and its code by log statement, so a renamed one fails them.
