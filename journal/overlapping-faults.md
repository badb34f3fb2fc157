# Checking release 0.3 under overlapping faults

## Problem

[The checker](fault-testing.md) knew nothing of series, history, cancellation or `received_ms`, and accepted any score in range, so it
could not see a stripe's scores merged at the wrong offset. Its scenarios had one fault at a time, and needed 12 machines.

## Design

| Question | Rejected | Chosen |
|---|---|---|
| Partitions on one machine | A proxy, which changes what TCP does | A network namespace per node, and a router that drops packets |
| Power loss | SIGKILL, which keeps unsynced writes | ext4 on a loop device, shut down without a flush |
| Clocks | Setting the shared clock | libfaketime for each node |
| Series | A final read only | Also a follower on every broker; row N must be equal for all |
| Random faults | Any broker may lose data, which voids the promise | One broker loses data, one has a wrong clock, and all else is independent |

Random scenarios lower `storage.shared_dispatch_rate` to 100/s; the logs of seeds 1 to 3 confirm that followers had stripes. Their brokers
are often without a majority, so they test safety and recovery, not the deadline.

## Findings

1. **A wrong clock dated events and decisions.** `wrong-clock.txt` and seed 3 found them an hour in the future, outside any report of the
   match. By the code, the same clock also made events stale, and moved pins and kickoffs. All now use `ClusterClock`.
2. **A restarted broker won a tie with its own wrong clock**, because its "previous result" began as that clock. This was found by reading.
   It now takes the result from a peer. If no peer has one, the earlier time wins: a shard that steps an hour forward needs two hours to recover.
   A broker that has read no peer's clock still uses its own.
3. **One shard scored nothing for 21 s, until its leader lost power** (seed 1). The checker passed that run; the stall showed only in a timeline
   of output gaps and faults. Commit 98391862 fixes a gap in a new leader's merged scores, which matches the logs. `PROGRESS` now reports a shard that
   stalls alone. It flags that history, and no run since that commit, seed 1 included.

A broker that starts on an unwritable disk, or without file descriptors, exits, and starts normally afterwards. Seed 1 also restored a
copy that a power loss had corrupted; the replicas were rebuilt.

## Runs

One shared 32-core machine with load averages of up to 170, a peak of 6,000/s, about 17 workers and the C1 compiler only. Most runs had
`storage.entry_interval: 40ms`, to save CPU. The times are therefore no benchmark. First runs used various commits from 86a2b13b on.
The cells list violations and missed windows.

| Scenario | First run | At 7f2a7c41 |
|---|---|---|
| `limits` | None | A move stalled for 652 ms (limit 250) |
| `broker-machines` | Inbound partition: stall of 1,026 ms (limit 1,000) | The same, 1,028 ms |
| `partial-failures` | Leader; controller without workers: stalls of 1,197; 1,205 ms (limit 1,000) | The same, 1,069; 1,039 ms |
| `broker-processes` | Fleet growth; move: stalls of 1,061; 277 ms (limit 250) | None |
| `controller-and-workers` | 97.7% and 96.7% on time, but 9 of only 17 workers failed | With 88 workers: 95.7% in `slow-worker`, 98.9% in the next window |
| `broker-disks`, `backlog-and-agents`, `worker-machines`, `upgrade` from 0.2 | None | None |
| `no-fault` | Not run | None |
| `wrong-clock` | `CORRECT_TIME` | None |
| `steepest-burst/power-loss` | None | None |
| `steepest-burst/worker-machine` | 95.4% before the fault: the load began before any worker was hot | None |
| The other four of `steepest-burst` | None | Not run |
| Random; even seeds have four brokers | 1: `PROGRESS`; 3: `CORRECT_TIME`; 2 and 4: none | 5 and 6: none |

No rule was violated at 7f2a7c41, over 14,475,502 acknowledged messages. In every window that missed only a stall limit, all acknowledged
messages were on time. The three stalls just above 1 s repeat, so they are probably not the machine's; 0.2 had 1,127 ms for the leader without workers.
The slow worker took 267 ms for each message, against 11 ms in [0.2's runs](fault-results-0.2.md), and the hot pool fell from 89 to 84. None of these misses was diagnosed.

A separate script, which is not committed, checked a secured cluster at 7da78933. All 507 combinations of 35 operations, tokens, matches and token
positions were allowed or refused as documented, and a revoked token's stream closed after 1.0 s. A report counted exactly the 5,000 acknowledged
messages, and was identical on each broker after all three were killed and one was wiped.

## Repeated after the last fixes

These runs start from 78268310, at a peak of 6,000/s, two at a time on ten shared cores. Brokers were often restarted before they were ready, so stalls
reached 105 s, and the runs say nothing about the deadline. None reached `CatchUpThrottle`'s five-minute limit.

| Scenario | Commit | Acknowledged | Violations |
|---|---|---|---|
| Seed 7 | f1f6287c | 978,216 | None |
| Seed 8, four brokers | f1f6287c | 419,139 | None |
| Seed 9 | a342fa24 | 631,238 | None |
| Seed 10, four brokers | a342fa24 | 782,102 | None |
| Seed 13's faults, with `replay full-scale` through the Java client | f1f6287c | 424,403 | None in its audit; 15 of 24 windows missed the contract |
| `direct-memory` | 78268310 | 182,140 | `PROGRESS`, `NO_LOSS` |
| The same | f1f6287c | 366,243 | `PROGRESS`, `EXPLICIT_REFUSAL` |
| The same | a342fa24 | 323,363 | None; one broker exited and was restarted |

During seeds 7 to 10, a program that is not committed read random ranges as JSON Lines and events, with gzip, zstd, filters and pauses. All 40.7 million
records equalled a contiguous read, and none was missing.

`direct-memory` lowers direct memory from 1 GiB to 128 MiB, and stalls 200 consumers. With the default, exhaustion needs [about 500](operator-promises.md),
twice `limits.max_consumers`.

1. **A scores response could omit records**, because the stream continued after an `OutOfMemoryError`. This was found by reading. `ScoreStreamTest`
   reproduces it; no run's reader saw a gap. Commit f1f6287c aborts the response.
2. **Replicas stayed down after the consumers had left.** The memory remained allocated, probably in Netty's pool, and a replica's restart needs 15 MiB.
   A shard had no leader for the run's last three minutes. `NO_LOSS` counted 160 unread messages, all acknowledged in the 0.4 s before that shard stopped; the
   disks were not inspected. Since a342fa24 the broker exits, as it does without heap.
3. **The recorder resent a barrier batch that it had cancelled**, and reported the correct 409 as `EXPLICIT_REFUSAL`. Commit dce02606 uses a new sequence.
   All runs above used the earlier recorder.

## Running a scenario

`Promise` in `dev.headstart.system.fault` lists the rules. `FaultCheckCommand generate SEED` prints a scenario with random overlapping faults.

To run a scenario in private namespaces, as root on Linux, with `curl`, `jq`, iproute2, e2fsprogs, xfsprogs and faketime:

```sh
bin/headstart --version
mvn -q -Dquick -pl system-tests -am package -DskipTests
BROKER_COUNT=4 bin/fault-cluster system-tests/scenarios/limits.txt results
```

It takes eight minutes, and exits with 1 after a violation or a miss. Only `limits.txt` and `partial-failures.txt` need four brokers;
`controller-and-workers.txt` needs `WORKER_RATE=75 AGENT_SLOTS=14`. `bin/fault-node` runs one node on its own machine, whose disk it
fills and whose clock it steps, so use disposable, isolated machines and apply the `external` lines yourself. Without a shared output
directory, check in the logs that all brokers named the same hot leader.
