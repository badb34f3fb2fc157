# Lanes: payload in many groups, order in one

## Problem

After a goal, up to 80% of the messages have one key. Its shard's leader received every byte, replicated it twice, and sent it to workers and readers.
On one 32-core machine release 0.4 stopped at 1.6 to 2.0 million messages/s, and more brokers added nothing. The target is 3 million/s through any one
machine's failure, and 6 million/s without. At 4.8 million/s on one key, its leader would have to send about 620 MB/s.

## Options

| Option | For | Against |
|---|---|---|
| Tune the one leader (`inline`) | The least code and CPU. | It is bounded by one machine's link and disk. |
| A lane per producer, which also removes retries | No registration round. | A relay between logs, skew with few producers, and a lane's election blocks its producers. |
| Payload on plain replicated files, outside Raft (`direct`) | The payload is written once. | Repair, old disks, moves, backups and `recover` exist only for Raft groups, and each would be needed a second time. |
| **Payload in Raft groups, references in the shard (`lanes`)** | The write protocol and the replication module stay as they are. | The payload is written twice, to the Raft log and to a segment, and a record depends on two groups. |

## A prototype on separate machines

One machine cannot compare these, because all brokers share its disk and its loopback network. So a prototype on the project's Ratis module ran on separate
machines to answer three questions. How much does one leader carry with its own disk and link? Do lanes grow with the brokers, up to 6 million/s on twelve?
If they fall short, is the second write the reason?

Brokers had 4 cores each. Other machines generated real tweets with 80% on one key, scored for free, and checked every record. Each run measured 20 s after 40 s of
warm-up. The prototype had no HTTP, admission, detectors or retention. The hosts were shared, and single brokers lost up to 59% of their CPU time to them.

| Design | Brokers | Offered, million/s | Read, million/s | p99, ms | On time | Brokers' cores |
|---|---|---|---|---|---|---|
| `inline` | 3 | 2.0 | 1.8 (acknowledged) | 7,715 | 34% | 3.9 |
| `inline` | 3 | 3.0 | 1.8 | 2,581 | 53% | 3.7 |
| `lanes` | 6 | 3.0 | 2.7 | 2,004 | 98.8% | 7.5 |
| `lanes`, two runs | 12 | 3.0 | 2.9; 3.1 | 850; 1,004 | 100%; 100% | 10.6; 10.7 |
| `lanes`, with the shard's leader frozen | 12 | 3.0 | 3.0 | 1,087 | 100% | 9.9 |
| `lanes` | 12 | 4.5 | 4.3 | 4,555 | **3%** | 12.8 |
| `lanes` | 12 | 6.0 | **5.3** | 1,714 | 100% | 14.0 |
| `direct`, two runs | 12 | 6.0 | 5.8; 5.9 | 1,129; 2,091 | 100%; **97%** | 10.5; 11.2 |

The latency is that of the checker's own thirtieth of the load; where less was read than offered, the other messages were later. The order was right in all ten runs, over 1.9 billion records.

1. One leader carried 1.8 million/s. Its host withheld a quarter of its CPU, so a better one may carry more.
2. Four times the brokers carried three times the rate. Lanes held 3 million/s through a frozen leader, and missed 6 million/s.
3. Writing once nearly reached 6 million/s, with half the disk bytes and 30% less CPU per message.

The run at 4.5 million/s failed while four brokers had lost 37% to 55% of their CPU. The prototype never moved work away from a slow broker, so the product had to.

## What the product does

**A chunk has no effect until a shard accepts its reference.** So retries, cancellations, large batches and combined requests kept their code: `LaneWriter` replaces the
chunks of any command just before it is sent. For the same reason a write can be hedged to a second lane without any coordination. A reference carries a CRC, so any replica may serve it.

**A lane's leader drives the release.** The design had each shard's leader log the ends of all lanes from the polls, and report released positions back through the polls.
Instead, every 3 s a lane's leader commits `RaiseFloor` on each shard, and the result is that shard's released position. That needs no field in the polls, which had to
become cheaper, and no code in the shard's leader. A result that comes from a commit also cannot be a deposed leader's. Sealing is the same command with an infinite floor,
and a lane retires when every shard has released that.

Marks were to be a minute apart, or an eighth of the retention. That breaks the bound on how long a text stays on disk, which leaves an eighth of the retention for files, marks and floors together.
It also frees nothing when an operator lowers the retention on a disk that filled since the last mark. Marks now start 3 s apart, and thin out to a 32nd of their age.

**An idle lane still commits every 3 s.** The Raft log is purged only after further snapshots, and a snapshot needs a new entry. Without them an idle lane would keep its last texts.

**A new lane needs no control log.** Two brokers must not start one id with different voters. The design fixed them in the controller's log. A proposal in the topology
does the same, if it becomes active only once *every* member has saved it (`LanePlanner`), and the core's simulation then covers it. The price is that no lane is added while a broker is down.

**Absent is not lost.** Only the lane's leader, after a read barrier and outside a restore, may say that a chunk is gone. A reader then asks the shard's leader whether the record has
merely expired, because a lagging replica of the shard still lists records whose chunks are released.

**Slow brokers are avoided by time, not by an estimate.** A call that exceeds its hedge delay marks that broker for 5 s. A latency average would go stale as soon as the traffic left, and probes would
be a second failure detector. Hedges go only to unmarked brokers, so an overload of all lanes does not double its own load.

## The simulations

`LaneSimulationTest` runs the real writer, loader, resolver, releaser and both state machines under pauses of up to 32 s, calls delayed by up to 20 s, elections, scoring outages,
sealing and lost tails. 200 seeds had 82,284 acknowledgements, 6,135 releases, 2,204 refusals below a floor and 456 retirements, and no violation. It finds each of seven planted bugs within
two seeds. It does not simulate a restore, or a shard that loses its tail.

`CoreSimulationTest` also runs with lanes that are added and retired. It showed that a lane which is added while one of its brokers has a duplicate process can need `recover`: the new
voter and the duplicate count as two lost disks, as when a cluster forms. Such a lane is empty, and writers use the others.

One gap is known from reading, not from a run. If `recover` continues from disks that all predate a lane, the cluster can create that id again. A disk of the earlier lane must then not return.

## Measurements

All are from **one machine** with 32 cores that other work kept busy, with real tweets, 80% on one key, and workers that score for free. They show behaviour and CPU, not the highest rate.

`bin/slow-syncs bin/benchmark failover --brokers 6 --set cluster.lanes=6 --lane 1 --rate 200k/s`, one run of each fault on the lane's leader, at a load average of 50 to 135:

| Fault | Longest stall of the output, ms | p99, ms | Late |
|---|---|---|---|
| None | 83 | 129 | 0 |
| 500 ms for every sync, for 20 s | 130 | 200 | 0 |
| A quarter of the CPU time, for 20 s | 232 | 461 | 0 |
| Frozen for 15 s | 233 | 206 | 0 |
| Killed | 222 | 269 | 0 |

`bin/benchmark limit --brokers N --set cluster.lanes=L --rates 300k/s,1000k/s`, at the second rate. The two clusters of six ran side by side, three times, at a load average of 60 to 72; the one of twelve ran once, at 33.
No message was late, and every audit was clean.

| Brokers | Lanes | Brokers' mean cores | p99, ms |
|---|---|---|---|
| 6 | 0 | 2.77, 2.71, 2.38 | 465, 403, 112 |
| 6 | 6 | **4.54, 4.65, 4.10** | 467, 395, 143 |
| 12 | 12 | 7.12 | 171 |

So at a rate that one leader carries, lanes cost about 70% more CPU and gain nothing. The brokers were under a minute old, and still compiling: they used more cores at the first rate than at the second.
The product's gain above one leader's limit has not been measured here, because that needs separate disks and links.

## Writing the payload once

This is the next step if disks limit the rate, and it has not been tried. Ratis can keep an entry's data out of its log, and hand it to `StateMachine.DataApi` instead: `write`, `flush`, `read`
and `truncate`. For lanes that would take:

- **Files with uncommitted data.** `write` precedes the commit, so a lane needs positions before it applies an entry, and `truncate` must cut files. Today a listed byte never changes, and
  all replicas write equal files. Snapshots, repair and backups rely on both, so they would have to list only the committed prefix.
- **A sync of the segment before each acknowledgement,** in `flush`, beside the log's own. That halves the bytes and doubles the syncs.
- **A restart that keeps the bytes beyond the last snapshot.** It now cuts them off, and replays the log.
- **Catch-up from the state machine.** `PipelinedAppender` sends entries as the log stores them, and `LogTransfer` copies log files. Both would have to fetch the data, and a release must not delete what a follower still needs.
- **A disk check that covers the data.** The rejoin guard compares log positions, so an entry whose data is missing must count as missing.
