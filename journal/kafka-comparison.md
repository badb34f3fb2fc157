# A fair comparison with Kafka Streams

Targets: at least 10x Kafka Streams' rate on a hot key, and half its p99 on even keys. The main risk was a
strawman. [docs/kafka-comparison.md](../docs/kafka-comparison.md) has the current figures. Unless marked, figures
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
