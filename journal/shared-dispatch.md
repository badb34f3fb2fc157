# Dispatch by all replicas, and the size of tasks

## Problem

With 80% of a burst on one key, that shard's leader sent nearly all tasks. After it failed, its successor ran at 82% CPU with 9% steal while the other
survivor ran at 60%, and latency grew for 10 s after the stall. The old leader's finished and running tasks were also lost.

On these virtual machines a task costs more outside the JVM than in it. The tunnel and the kernel took 1.0 core on a follower and 1.55 on the
leader. Bulk transfers cost a tenth of that per byte, so the cost is per packet. The steal appears only on a saturated machine, which suggests its host's CPU quota.

## Options

| Option | Outcome |
|---|---|
| Workers keep results, and offer them to the next leader | Not built. It saves the tasks in flight, but the workers idle during the election, and one broker still carries the key. |
| The broker that received a batch dispatches it | Not built. It does not know the batch's offsets before the commit, and a retry can arrive elsewhere. |
| **Each replica dispatches a stripe of the offsets** | `shard/scoring`. Blocks of 4,096 offsets rotate over three stripes. The leader fetches the followers' scores every 10 ms. |
| **Longer tasks behind a backlog** | `TaskSizer`. |

A follower's lease outlasts an election, so two stripes keep being scored during it, and the next leader fetches their scores. Only the dead
leader's stripe is scored again. Blocks carry their age in the log, so that stripe goes first.

## Each change by itself

`steepest-burst` on three 4-core brokers, with the hot leader's fault at the peak. Burst p99 in seconds; one run each, on different machines.

| Version | Fault | Leader alone | Shared |
|---|---|---|---|
| Before the write path's CPU savings; tasks of 50 ms | Kill | 4.2 | 2.0 |
| | Freeze | 6.3 | 6.0 |
| With those savings; tasks of 50 ms | Freeze | Not run | 2.1 |
| Tasks of up to 125 ms | Freeze | 1.5 | 1.5, 1.9 |
| | Kill | 1.7 | 1.6 |
| | Kill at 900,000/s | 12.8 | 6.1 |

**Task size was the larger lever, which we had not expected.** Sharing moves CPU time, and longer tasks remove it. Sharing gains little while the
leader has CPU to spare, and halves the latency when it has none. It adds a fetch's latency, so it begins only at `storage.shared_dispatch_rate`
with a backlog of 250 ms. A rate above the ceiling turns it off.

## What failed

| Attempt | Result |
|---|---|
| 125 ms tasks behind any backlog | In the dispatch simulation, six brokers on five workers lost 6% of their throughput, and other shards missed the deadline. |
| The same only on large fleets; also bounded by the workers' queue time | 630 simulated workers still held 200 ms more work. Now tasks grow only if round trips exceed 3 ms, which shows a broker short of CPU. |
| Dropping a follower that lags by 500 ms | In an overload the leader took everything when it was least able to. Now 1.2 s, or 400 ms without any score. |
| A fetch timeout of 300 ms | It expired on a saturated leader. Now 600 ms. |
| Giving a stripe to every reachable follower | After a partition, its connection was still in TCP's backoff, and output stalled for 540 ms. Now an empty fetch tests it first. |
| Fetches without a term | From reading: a leader that resumes after a freeze ends its followers' leases. |

A lost worker machine can still make the leader drop a healthy follower for 30 s, because it blocks a stripe for over 400 ms.

## More brokers

Free scoring, 1,000 keys, real tweets, one shard for each 4-core broker, and three replayers that each send a third of the shards. The rate rises
every 10 s. Entries are the highest step with a p99 under 2 s in every second. One run each; all four audits were clean, over 658 million messages.

| Keys | Busiest shard's share, 3 and 12 shards | 3 brokers | 12 brokers | Ratio | Target |
|---|---|---|---|---|---|
| Even | 34%, 10% | 1,150,000/s | 4,350,000/s, with saturated workers | 3.8 | 3 |
| Zipf 1.0 | 40%, 19% | 850,000/s | 3,200,000/s, the last step | 3.8 | 1.8 |

The Zipf ratio exceeds the 2.0 that the shares allow, because that bound assumes that a shard's leader does all of its work. Parsing is spread over all brokers.
The three-broker figure is also low: against the even keys' 1,150,000/s, the ratio is 2.8. Steps of 10 s do not show a sustained rate.
