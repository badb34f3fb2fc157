# A fair comparison with Kafka Streams

Targets: at least 10x Kafka Streams' rate on a hot key, and half its p99 on even keys. The main risk was a
strawman. [The last section](#the-benchmark-and-its-results) has the final figures. Unless marked, figures
here are single runs on one idle 32-core machine with 30 `paced` workers and real tweet texts.

## Which topology

A keyed topology scores a hot key on one thread, so it cannot exceed 1,000 / 0.807 = 1,240 messages/s with any
fleet. The ratio to Headstart then only restates the fleet size. An expert would separate scoring from ordering,
as Headstart does, so both were built. Scatter-gather needs a sequencing stage, because several producers cannot
agree on a key's order, and a reorder buffer in a state store. It removes nearly all of Headstart's lead in rate
at this fleet size and pays with three transactions per message. A seeded property checks that its output equals
the keyed topology's for any order of results.

## Finding the highest rate

Bisection on short trials was rejected: with a 2 s deadline, 15 s at 13% above capacity still passes. Headstart's
8 s overload at 33,000/s "holds" with 30 workers of 1,000/s. The slope of latency in that overload gives the
throughput instead, and a trial just below it confirms the contract.

## First attempt: cold JVMs saturated the machine

Fresh brokers and workers, 20 s of warm-up, then 8 s at 15,000/s with even keys:

| Commit interval | Other settings | p99 | Cores |
|---|---|---|---|
| 10 ms | | warm-up not drained within the 70 s timeout | |
| 25 ms | | 571 ms | 19.2 |
| 25 ms | classic group protocol | 327 ms | 22.1 |
| 25 ms | classic, `linger.ms=2`, `group.coordinator.append.linger.ms=0` | 939 ms | 24.9 |
| 50 ms | | 157 ms | 23.1 |

The wrong guess was that shorter commits and lingers lower the p99. They add requests, and a worker does not score
during its commit. CPU time by thread (shared machine, 4 workers, through the warm-up) was 60 s in the C2 compilers,
74 s in the brokers' request and replica threads, and 13 s of user time in the stream threads.

## Second attempt: warm brokers, settings per case

The brokers now run through all cases, and the workers restart with each case's commit interval, with C1 only for
latency and growth. The two changes were not measured separately.

| Commit interval | Other settings | p99 at 15,000/s | Cores |
|---|---|---|---|
| 50 ms | | 117 ms | 20.8 |
| 25 ms | | 194 ms | 18.5 |
| 50 ms | classic protocol, fresh brokers | 135 ms | 20.9 |

The cores hardly fell, so compilation was not their main consumer, as had been assumed. Kafka on separate
machines, or after hours of warm-up, may commit more often and reach a lower p99.

At a 500 ms interval, the highest even rate was 25,390/s after 20 s of warm-up and 25,880/s after 42 s.

## Rebalancing

- At the default `group.streams.assignment.interval.ms` of 1 s, growing from 1 to 4 workers took 17 s with a p99 of
  11 s (shared, overloaded machine). The logs showed `ASSIGNMENT_DELAYED`. In the 4.4.0 source,
  `StreamsMembershipManager` treats that status as a group that is not ready, and `StreamThread` then skips
  processing. The interval is now 0, and `max.poll.records` is 100. Neither was measured by itself.
- With the classic protocol and its default warm-up replicas, the pause was 1,474 ms and the fleet had not reached 30
  active workers after 15 s. The streams protocol has no warm-up replicas in 4.4.0; it paused for 1,543 ms and
  finished in 3.7 s, so it is the one published.

## Why Headstart misses the latency target

The target is 59 ms, half of Kafka's 118 ms; Headstart has 145 ms. A task holds up to 50 ms of scoring, and a shard's
output waits for its oldest task. With `TaskProtocol.TASK_DURATION_MS` at 10 and nothing else changed, the p99 at
15,000/s was 83 ms (worst second 177 ms), with 4.5 cores against 2.3, though after a shorter warm-up. That beats
Kafka and still misses the target. It was not adopted: it allows five times as many tasks, and was not measured at
600,000/s. Sizing tasks by the number of idle workers is the untried next step. The replayer's batching adds up to
20 ms more.

Headstart's even rate varies more than its hot rate (27,110 to 29,220/s). Both low runs had an output stall above
200 ms in the overload trial, which lowers the estimate; the procedure never tries a higher rate, so every rate is
a lower bound.

## Not measured

Kafka with fsync, standby replicas, RocksDB stores, a binary record format in place of JSON, fleets above 30 workers, and separate machines.

## The benchmark and its results

```sh
bin/benchmark kafka
```

The command runs the same job on Headstart and on Kafka Streams 4.4.0, one after the other, and prints the
figures last. The job scores each message, and adds its key's `key_sequence` and `key_score`. It needs about
32 cores at the default 30 workers; `--workers`, `--systems` and `--cases` select less. The figures are from release 0.1.

| System | Topology |
|---|---|
| `headstart` | Default settings, except that the fleet is pinned and an overload is queued, not refused. |
| `kafka` | The usual keyed topology: the worker that owns a key scores its messages. |
| `kafka_scatter` | Scatter-gather in three applications: one numbers each key's messages and distributes them, the workers score without state, and one restores the order. The first and last run in two extra processes. |

### Figures

One idle machine (32 cores, AMD EPYC), 30 `paced` workers of 1,000 messages/s, real tweet texts (`--texts`).
Median and range of three alternating runs, Headstart's with `--warm-up-seconds 15`. `kafka_scatter` ran once, on
the hot key only. The audits covered 12.8 million messages and found no violation.

| | `headstart` | `kafka` | `kafka_scatter` |
|---|---|---|---|
| Highest rate, even keys (messages/s) | 27,850 (27,110 to 29,220) | 25,850 (25,660 to 25,880) | |
| p99 at that rate (ms) | 175 (172 to 177) | 663 (635 to 671) | |
| Highest rate, 80% on one key (messages/s) | 29,280 (29,240 to 29,350) | 1,110 (1,080 to 1,130) | 25,500 |
| p99 at that rate (ms) | 171 (170 to 171) | 603 (575 to 603) | 987 |
| p99 at 15,000/s, even keys (ms) | 145 (138 to 146) | **118** (117 to 133) | |
| Cores of brokers and workers in that trial | 2.3 (2.2 to 2.3) | 20.8 (20.1 to 21.0) | |
| Pause while 2 workers grow to 30, at 1,000/s (ms) | 56 (54 to 67) | 1,543 (1,441 to 1,691) | |
| p99 in that trial (ms) | 77 (73 to 78) | 1,943 (1,759 to 2,143) | |

| Target | Result |
|---|---|
| 10x Kafka's rate on a hot key | Met against the keyed topology: 26x. **Missed** against scatter-gather: 1.15x. |
| Half Kafka's p99 on even keys | **Missed** at equal load: 1.2x Kafka's. At each system's highest rate it is 0.26x, but Kafka is then tuned for rate. |

Kafka's growth figures include more than the rebalance: in the warm-up before it, its two new workers with 15
partitions each already paused for 545 to 761 ms.

### Where Kafka wins

- Its p99 on even keys at half load is lower, at nine times the CPU time and without fsync.
- It runs any topology, with joins and windows. Headstart runs one kind of job.

### Method

- Each system has three broker processes on loopback, three replicas, one disk, no TLS, and one JVM per worker.
- Both replay the same trace with the same scheduling, audit and contract code. Latency runs from the scheduled
  send time to the consumer. A violation in the audit fails the benchmark. Only Headstart's output is read a
  second time from every broker.
- Even keys are 3,000 keys, selected so that each Kafka partition owns exactly 100. Real keys hash less evenly.
- The highest rate is 98% of the throughput in an 8 s overload, confirmed by a 15 s trial in which 99% of each
  match's messages take at most 2 s. If that trial fails, the rate falls in steps of 10%.
- In the growth case both systems launch 28 new processes at once. The pause is the longest time for which a
  shard or output partition had a message due and no output.
- Cores are a trial's CPU time divided by its trace's length. That time includes the replay's start and the wait for the
  last output, so the figure is too high for a short or overloaded trial.
- An unreported warm-up precedes each case.
- Headstart's replayer collects a batch for 20 ms, and Kafka's producer for 5 ms. Both count as latency.
- The `paced` scorer waits instead of computing, so the figures say nothing about scoring. Failures are not compared.

### Kafka's settings

**Kafka does not fsync before it acknowledges; Headstart does.** Kafka keeps its default, as its documentation
of `flush.messages` recommends. `--broker-set` and `--streams-set` override the properties files in
`benchmarks/src/main/resources/dev/headstart/benchmarks/kafka`.

| Setting | Reason |
|---|---|
| `exactly_once_v2`, replication 3, `min.insync.replicas=2`, `acks=all`, idempotent producer, `read_committed` consumer | Exactly-once output, acknowledged on at least two brokers. |
| One partition and one stream thread per worker | The fewest partitions in each transaction. |
| Commit interval 500 ms for the rates, 250 ms in `kafka_scatter` (`--rate-commit-ms`) | A worker does not score while it commits. |
| Commit interval 50 ms for latency and growth (`--latency-commit-ms`) | The lowest p99 found; at 25 ms it rises. |
| C1 compiler only, in the workers of the latency and growth cases | Thirty optimizing compilers compete for the machine. |
| In-memory stores with a cache and a changelog | The state is small; at most one changelog record per key and commit. |
| `group.protocol=streams`, 100 ms heartbeats, no initial rebalance delay | Tasks move without waiting for a probing rebalance. |
| `group.streams.assignment.interval.ms=0` | A stream thread stops processing while its assignment is delayed. |
| `max.poll.records=100` | A worker sees a revocation after 100 ms of scoring, not 1 s. |
| `poll.ms=10`, `fetch.max.wait.ms=50`, `linger.ms=20`, `max.task.idle.ms=-1`, retry backoffs of 2 and 10 ms | No wait exceeds the commit interval. |
| 3 offset and 6 transaction log partitions, 2 replica fetchers, 4 network threads, LZ4, 128 KiB batches | Sized for three brokers and one application. |
| Broker heap 2.5 GiB, G1 with a 20 ms pause target | The same as Headstart's brokers. |

Kafka is a dependency of the
`benchmarks` module only and is not in the distribution.

## Kafka as a plain log

```sh
bin/benchmark kafka-log
```

An earlier trial gave Kafka 0.7 cores at 600,000/s, but its producers lingered for 250 ms, which sets both its latency and most of its cost. So this benchmark measures Headstart first,
and then searches, in up to three trials, for the `linger.ms` that brings Kafka's p99 within 15% of Headstart's. It reports the closest trial. Where Headstart misses a rate, the target is 500 ms.

- Both have three brokers on loopback, three replicas, and a sync before each acknowledgement (`log.flush.interval.messages=1`, `acks=all`, `min.insync.replicas=2`).
- Both get three warm-up trials, and then 25 s at each rate, with 80% on one key or partition. Cores are those of the three brokers in the busiest 15 s.
- Kafka's producers compress with Zstandard level 1. There are six, against Headstart's 64, which gives Kafka larger batches.
- One consumer reads each of three partitions, and checks every record's order and bytes. The hot partition's single consumer can be what limits Kafka's highest rate.

The only run so far was a check of the command, with one warm-up trial and a 5 s window, at a load average of 30 to 280 on 32 cores. It is **no comparison**: Headstart missed 600,000/s with a p99 of 6,751 ms,
and Kafka used 2.5 cores at 40,000/s but 0.9 at 600,000/s, probably because it was still compiling. Both audits were clean.
