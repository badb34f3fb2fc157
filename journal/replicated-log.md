# The replicated log

## Problem

A message is acknowledged only once two machines have synced it, at 600,000 messages/s with 80% on one key. Losing
any broker must stall output for under 1 s, because the deadline is 2 s.

## Ratis, SOFAJRaft or Kafka

Prototypes: three servers on 12 cores and one disk, 600,000 messages/s of 200 bytes, mostly single runs.

| | Ratis 3.3.1 on gRPC, 3 groups, 25 ms entries | Ratis, 12 groups, 10 ms | SOFAJRaft 1.4.1, 12 groups | Kafka 4.4, transactions |
|---|---|---|---|---|
| p99 through the second synced write | 115 ms | 102 ms | 739 ms, untuned | 1.0 to 2.9 s |
| Stall after SIGKILL | 0.38, 0.52 s | 0.69, 2.3 s | 0.32 s | 0.9 to 1.8 s tuned |
| Stall after SIGSTOP | 0.44 s | 0.65 s | 0.38 s; p99 4.4 s on its return | 1.1 to 2.4 s tuned |
| Stall in a leadership transfer | 0.10 to 0.16 s | 0.47 to 0.93 s | 0.14 to 0.17 s | not measured |
| Server cores | 5.8 | 10 | 9.7 | 5 to 6.5 |

Only the first column had an idle machine, and only Kafka had real clients, so the table flatters Ratis. It won with
few groups: embedded, and the only candidate under 1 s in every row.

## gRPC or the project's own transport

The prototype used about as much CPU at 40,000/s as at 600,000/s, so its cost was per RPC. Ratis lets a project
replace its RPC layer and its log appender, and elections, commitment and storage stay Ratis's. We did, for four reasons:

- The [rejoin guard](rejoin-guard.md) has to filter votes, and gRPC offers no place for that.
- TLS and broker certificates come from `core.net`, with no second configuration.
- Heartbeats get their own connection and thread, so they wait neither for a large entry nor for an fsync.
- Ratis's transport-neutral appender sends one request at a time, so network and disk would alternate. Ours keeps
  eight batches in flight.

Thread CPU of three brokers together, on one shared and overloaded machine, 10 s, 10 ms entries:

| Threads | 40,000/s | 600,000/s offered (the machine fell behind) |
|---|---|---|
| Log writer | 0.26 | 0.27 |
| Appenders | 0.15 | 0.11 |
| Followers' append and reply | 0.20 | 0.16 |
| Submit and commit | 0.13 | 0.12 |
| All internal I/O threads, dispatch and forwarding included | 0.48 | 0.46 |
| Sum, in cores | 1.22 | 1.12 |

The prototype's 5.8 cores come from another program and larger messages, so the difference is an indication, not
a measured gain. The cost still follows entries, not bytes; [entry-batching.md](entry-batching.md) trades it for
latency. Ratis's pure-Java CRC and its zero-fill before each write are inside the log writer's 0.27 cores, so we left them.
Each group holds 15 MiB of direct memory (the largest entry) and caches about three 16 MiB segments.

## What reading Ratis 3.3.1 turned up

| Behaviour | Consequence | What we do |
|---|---|---|
| The read index skips its majority round if that commit index was confirmed before | A deposed leader passes a read barrier | Our own `ReadBarrier` |
| A leader commits only what it has synced itself | One slow disk stalls the group, although both followers are fast | The leader resigns when it is an election timeout behind both |
| The majority check runs only when the leader's event queue is idle | A cut-off leader under load stays in office | A timer steps it down. One unanswered heartbeat silences it, so followers of a leader that cannot receive elect another. |
| A new segment's directory entry is not synced | Power loss can drop a synced segment on some file systems | Sync it in the flush hook |
| The log read at start counts as synced | After SIGKILL it may be in the page cache only | Sync it before the start |
| A resent entry found in memory is confirmed at once | An acknowledgement before the fsync | Replies wait for earlier appends |
| An append with no previous entry commits index 0 unchecked | Divergence at first boot | Such requests carry no commit index |
| Member files have no checksum | | Rewritten from the snapshot manifest at each start |
| The server closes for good after a 60 s pause | | Threshold disabled |
| Each commit index is logged as an entry | Twice the entries | Disabled; the guard replaces the protection that it gave |

[ratis-races.md](ratis-races.md) has what this reading missed.

## Bugs found by running

- **A shard rejected all writes for good.** A broker was killed during a transfer to it. Ratis sets no timeout for a
  transfer whose first RPC has already failed, and our transport fails in microseconds on a closed connection. We had
  seen that branch in the source and judged it too rare. The RPC now reports a refusal instead of throwing.
- **A restarted follower of an idle group never became ready.** Heartbeats carry no commit index, and every test
  appended after a restart, which hid it.
- **A resumed broker claimed to be ready** while 614 entries behind: its sockets held heartbeats from before the pause.
  It must now keep up for 225 ms first.

## Faults at the peak

Five 8-core virtual machines (three brokers, one for workers, one replayer), 600,000 messages/s, 80% on one key,
random-word texts, `paced` scorer with no wait, 30 s per run, one run each. The fault hit the hot shard's leader.
Every audit was clean (18 million messages each). Runs with no fault at the leader had stalls of 0.15 to 0.55 s.

| Fault | First build: longest stall, p99 | Second build |
|---|---|---|
| Forced leadership move | | 0.32 s, 1.1 s |
| 15 s pause | 0.71 s, 1.3 s | 0.38 s, 0.8 s |
| Power loss | 1.22 s, 4.5 s | 0.94 s, 1.0 s (it returned in the next run: 0.23 s, 0.8 s) |
| It receives nothing | 0.52 s, 3.4 s | 0.41 s, 1.0 s |
| It cannot send to other brokers | | 0.64 s, **14.3 s** |
| Disk capped at 20 IOPS | 1.68 s, 6.7 s | 0.38 s, **2.5 s** |
| Power loss on all three | | 5.9 s, 8.5 s |

A clock step of 5 minutes on a broker, forward and back, fell within two of these runs and caused no election.

The first build served reads from a lagging replica whenever it had any next record, which held consumers at that
replica's lag. The second reads from the leader instead. It also compresses better, and the machines had warmed up:
at first they missed the contract with no fault at all (p99 12 s). So the columns do not isolate that change.

In the two bold cells the log had failed over in time, and consumers were late. Two suspects, neither confirmed:
consumers that stayed on the lagging broker read 128 KiB per round trip over a link that its catch-up filled; and three
compressed consumer streams shared one broker's four HTTP threads. Against the first, the client now leaves a broker
whose `/readyz` fails, and the append batch shrank from 1 MiB to 256 KiB. Neither change has been measured by itself.

A third suspect came from reading the stream code: it dropped about two thirds of each read when the connection filled, and
read that part again, which triples the cost of reading through the leader.

`bin/benchmark failover` on one shared machine missed the contract for every failure before these changes (p99 3.6 to 26 s,
stalls 0.36 to 1.33 s) and held it for all of them afterwards (below). The load average also fell from over 200 to
about 40, and the stream and consumer code changed too, so the gain cannot be attributed. A 90 s pause at 10,000/s stalled 555 ms.

## Stalls at the peak

Release 0.1 on one shared machine (32 cores, load average 33 to 47), 600,000 messages/s of real tweets with 80% on one key, `paced`
scorer with no wait, one run. The fault hits that key's leader. The stall is the longest gap in any shard's output; the
p99 covers the fault and the broker's restart. Every audit was clean. [fault-results-0.2.md](fault-results-0.2.md) has later figures, with partitions,
slow disks and power loss on separate machines.

```sh
bin/benchmark failover --texts TWEETS.jsonl.gz
bin/benchmark failover --texts TWEETS.jsonl.gz --brokers 4 --faults move_shard,move_shard
```

| Fault | Stall | p99 | Contract |
|---|---|---|---|
| None | 191 ms | 224 ms | held |
| SIGKILL, restart after 5 s | 304 ms | 497 ms | held |
| 15 s pause | 460 ms | 367 ms | held |
| Restart with an empty disk | 338 ms | 1,447 ms | held |
| Every write fails for 5 s | 402 ms | 1,847 ms | held |
| Rolling restart | 290 ms | 655 ms | held |
| Forced move to a follower | 106 ms | 160 ms | held |
| Forced move to a fourth broker, twice | 173 and 140 ms | 2,559 and 1,111 ms | **missed**, held |

## Not tried

A Ratis follower sleeps one random timeout and then checks whether a whole timeout has passed, so detection takes 150 to 600 ms,
and a split vote adds up to 300 ms. That leaves little of the 1 s target, and single stalls of 1.1 to 1.2 s have occurred.
A maximum of 225 ms would cut the worst case by a quarter, but Ratis also uses it to depose an idle leader, so it needs a
measurement of false elections first.

## A deposed leader that stopped for 5 s

In a [fault run](fault-testing.md) at 600,000/s, a leader that had just lost its office received nothing for about 5 s. When the new leader
was cut off, the shard waited about 3 s for it to catch up. The first explanation was the 50% CPU steal on the new leader, but that does not
make another broker idle.

Ratis steps down while it holds the server's monitor, and waits up to 5 s for the appender threads to end. Our appender reported a higher term
through the inherited `onFollowerTerm`, which takes that monitor. So a second such reply, arriving as the step-down began, blocked both until the
timeout. It needs the leader to learn of the new term from replies rather than from a vote request, which is why it is rare. The appender now queues the
event without the monitor. `PartitionTest` shows the appender blocked before the change and not after it. That the run hit this is inferred from
the duration, because Ratis's warning is below the default log level.
