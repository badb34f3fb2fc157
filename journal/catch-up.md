# Catching up at a sustained peak

## Problem

At 600,000 messages/s the hot shard's log grows by 20 MB/s. In the [fifth fault run](fault-testing.md), a broker needed about 26 s to
catch up after a 15 s partition, and 77 s after a 90 s freeze. Until then the shard tolerates no further fault. The per-second
latencies and thread activity suggest that all but one of the stalls above 1 s began while a replica was still behind. The fleet had 11% spare capacity, so each
second of stall took about ten to drain.

Figures are from clusters of 12 virtual machines on shared hosts, with 8-core brokers and a tunnelled network. `replay --compress --stripes 4`
offers 600,000/s. One follower of the hot shard is frozen for 15 s, which the log covers, and then the other for 40 s, which needs a snapshot.

## The limit

We had blamed the transfer's window of four chunks and its pause for each fsync. That was wrong: during catch-up, the sender's
socket always had 3 to 4 MB queued. The disks wrote 1.5 GB/s, and no thread of the follower used more than a third of a core.

| Plain TCP between idle brokers, MiB/s | One connection | Four |
|---|---|---|
| First cluster, three pairs | 137; 104; 68 | 210; 220; 129 |
| Second cluster, with up to 16 ms of added jitter | 173; 56; 61 | 335; 113; 121 |

So one connection gets half of a link, and the links of one cluster differ by a factor of three. Under load, a connection carried 40 to 57 MB/s
on the slow pairs. Only the excess over 20 MB/s closes the gap, so doubling the rate gains more than a factor of two.

## Options

| Option | Result |
|---|---|
| A larger window alone, or no fsync pause | Not built: the socket was already full. |
| **Four connections for appends, and four for chunks** | 65 to 95 MB/s for the log. For chunks, 57 to 75 MB/s on one slow link, and nothing on one that resent 12% of its bytes. |
| **Chunks from both other replicas, each taking the next when it has answered** | 41 to 110 MB/s. |
| **Only the missing bytes of a growing file, newest file first, and no failure when a file expires** | Saves up to two 64 MiB files a pass. Not measured apart from the connections. |
| A longer log | Not built. It already covered the 15 s outages, and replaying it uses only the leader's link. |
| Follow the log at once, and fetch older files afterwards | Not built. It would make the time independent of the outage, but a replica would vote and could lead without its history, and could hand that gap to another. |

Seconds from resuming to `/readyz`, in the order of the runs. With "contention", a real-time process takes 20% of each broker core in bursts of
about 8 ms, which imitates CPU steal.

| Cluster | Version | After 15 s | After 40 s |
|---|---|---|---|
| Quiet | Four connections, one source | 3.7 | 16.4 |
| | Before (bfc0b96) | 2.5 | 29.2, after the load had ended at 28 |
| | Four connections, one source, [resident heap](resident-heap.md) | 3.1 | 17.0 |
| The same, with 16 ms of jitter | Before | 3.1 | 32.5, after the load had ended |
| Another, with contention | Four connections, sources chosen by their reports | 5.4 | Not within the run |
| | Before | 7.0 | Not within the run |
| | As in this cluster's first row, with a resident heap and four forwarding connections | 5.2 | 13.1 |
| | Every placed replica is a source, resident heap | 5.0 | 12.0 |
| | **Also four forwarding connections** | 5.1 | 11.3 |

The first version with two sources used only one of them: just after the freeze, one peer's report had not arrived, and the list was fixed for the
whole transfer. Parallel connections gained nothing for the log on a fast link. Neither jitter nor contention made the log as slow as in the fault run.

## Costs

- **The leader now serves chunks.** With contention, the p99 reached 0.8 to 1.2 s in the first seconds of a transfer, against 0.8 s before.
  A plain bulk transfer from the leader to its *only* working follower raised the median to 1.5 s with one connection and 4 s with eight. Catch-up
  never shares that link in a group of three, but it is a reason to stop at four connections.
- **A frozen source delays each file that it takes a chunk of.** It was first dropped after a timeout, but a review found that the timeout never comes:
  a silent peer's connections are replaced after 2 s. It is now dropped after three files without an answer.
- **Appends can overtake each other.** Raft is safe in any order, but each inversion would cost a resent window, so the follower defers early
  arrivals. A timeout or a flag in the request proved unnecessary: see `AppendSequencer`.
- **Shards share the four log connections**, where each had its own. A cool shard's appends can wait behind a hot shard's catch-up on that follower.
- **Forwarding** on one connection had up to 670 kB queued. With four, the run's p99 was 1,375 and 1,351 ms, against 1,711 ms in one run. That is weak evidence.

## In the fault scenario

One development run of the unchanged `broker-machines` at 600,000/s (beaee74) had no late message before the power loss on all brokers, although one
broker had 20% CPU steal during the first partition. Each partitioned broker was ready 4 to 6 s after the heal. [fault-testing.md](fault-testing.md) has
the independent runs.

## A limit on yielding

While live entries queue, `CatchUpThrottle` allows one append of about 256 KiB for each round trip, which includes the follower's fsync. That is below 20 MB/s once the
round trip exceeds 13 ms. The follower then falls off the log, installs a snapshot and is throttled again, for as long as the queue lasts. This comes from
reading, and the options were compared by reasoning; nothing was timed.

| Option | Verdict |
|---|---|
| A fixed minimum rate | Some load exceeds any rate that protects live traffic. |
| Widen the window whenever the lag grows | It would act in a burst's first seconds, which the throttle exists to protect. |
| Five minutes of yielding for each catch-up, then the full window | Chosen. Five minutes is a judgement. |

Only time spent yielding counts, so a broker that returns from a long outage still yields. The count restarts when the follower has synced to within 32 entries of the commit
index, or under a new leader. A link that is slower than the log's growth still never catches up.
