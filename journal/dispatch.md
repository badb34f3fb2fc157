# Dispatch and reissue

## Problem

One key can need hundreds of workers, and output is ordered, so the slowest task sets a shard's latency. Each worker
serves three to six brokers that do not coordinate. It must not idle for a round trip, must not queue much, and must
not reserve capacity for a frozen broker.

## Credits

The first three options were rejected by reasoning, not built.

| Option | Consequence |
|---|---|
| One credit pool per worker, divided among brokers | A frozen or idle broker holds credits, so they need leases and recall. |
| A fixed two credits per broker | Up to 600 ms queued with six brokers. |
| One credit per broker, returned when its task starts | Short queues, but three messages per task. |
| **A limit in each result: two, or one while other brokers have 25 ms queued** | Two messages per task. The limit is absolute, so no count can drift. |

Saturated `paced` workers were busy 99.4% of the time (50 workers, 49,683 messages/s), and `minilm` workers 98.8% to
99.8%.

## Reissue

The timeout is 150 ms plus twice the mean turnaround, and the scheduler's clock omits the broker's own pauses. Both
avoid reissuing everything when the whole system is slow. Neither was measured by itself.

**A wrong guess.** A reissued task is scored one message at a time, so that a message that ends the process can be
identified (poison-messages.md). At first the worker waited for the broker to acknowledge each announcement. At a 3 ms
round trip that looked affordable, and every test passed. On an overloaded machine the round trip grew, each reissue
occupied a worker for 25 round trips, became overdue, and was reissued again. Announcements are now one-way, which
the worker's blocking socket makes safe. The broker lost the ability to cancel a reissue that is no longer needed.

Both versions at the same time, one run, 50 `paced` workers, 40,000 messages/s, 32 cores at a load average of 150:

| | Reissues | p99 in the first 10 s | p99 in the next 10 s, with 5 workers frozen |
|---|---|---|---|
| Acknowledged announcements | 396 | 8,495 ms | 9,271 ms |
| One-way announcements | 122 | 1,973 ms | 325 ms |

At load averages of 195 to 260, three of six further runs of the one-way version still built a 5 s backlog, with only
78 to 124 reissues. Dispatch needs CPU time on schedule: two credits cover a delay of 50 ms, not more.

## Four faults that one scheduler could not show

The first tests drove one scheduler with no network delay. `SharedFleetTest` drives several over shared workers, with a
3 ms round trip and rates spread over 2x. Figures in this section are **simulated** with it, unless stated.

**The whole backlog collected on the hot shard.** A worker alternates between brokers, so each gets an equal share
until its queue is empty. Admission and the cost simulator assume one queue, and allow 1.6 s of backlog at the fleet's
full rate. With 600 workers, 1.5 times their capacity offered, and that limit:

| Brokers | Hot key | p99 before | p99 with `BacklogBalancer` |
|---|---|---|---|
| 3 | none | 1,628 ms | 1,628 ms |
| 3 | 25% | 3,113 ms | 1,682 ms |
| 3 | 80% | 1,852 ms | 1,631 ms |
| 6 | 25% | 4,033 ms | 1,678 ms |
| 6 | 80% | 1,936 ms | 1,657 ms |

Throughput changed by less than 0.4%, and the p99 at 95% load not at all. The benchmarks' 80% hot key had hidden the
fault. With 4 workers and an 80% hot key nothing is gained (1,856 and 1,871 ms), because the one task that is never
deferred carries all of a cold broker's traffic. Options that were rejected by reasoning:

| Option | Consequence |
|---|---|
| Admit by each shard's own wait | Refuses while the fleet could still meet the deadline, so the hedge must grow. |
| The worker takes the oldest task first | Young tasks wait on the worker, become overdue and are reissued. |
| Smaller tasks from brokers with young messages | Every broker sends 12,000 tasks/s, and small batches score slowly. |
| Brokers exchange their ages directly | A broker that cannot use the workers would still make the others wait. |

**Resumed workers got oversized tasks.** A reserve that is built without traffic knows only the rate of its short
calibration texts. 330 workers that announce three times their rate joined 300 saturated ones behind six brokers:
733 reissues, 577,000 messages/s and a p99 of 2,089 ms. With 10 ms first tasks: no reissue, 623,000/s and 1,578 ms.
The worker's estimate now also discards the calibration rate after one task, which the simulation assumes.

Both changes together, with real processes on one shared machine (`--workers 20 --rate 21400/s --duration 10s`, both
versions at the same time, one run): p99 2,879 ms and 55 reissues before, 1,783 ms and 13 after.

**Long round trips idled the workers.** With 50 workers at 40,000/s and a 100 ms round trip, the p99 after 20 s was
4,687 ms with no reissue, which matches the runs at load averages above 195. Balancing alone gave 3,133 ms, and tasks
that grow with the round trip 546 ms. At 200 ms a backlog still builds (36,000/s, from 24,000/s). That these real runs
had this cause is not proven: one run of 10 workers on a single contended core built no backlog.

**One stall could get a worker replaced.** The moving average stayed below a fifth of the median for over 5 s when few
tasks followed, as during an alert. A verdict now needs slow results that span 5 s.

## Roofline

A task needs one write and one read on the broker, and a few copies of its texts: about 4 KB, or 50 MB/s per copy at
600,000 messages/s. So system calls and thread wake-ups set the cost, not bytes. At 800 tasks/s the schedulers and
their I/O threads used 0.17 cores, about 210 µs per task, with a wake-up for nearly every message. At about 7,700
tasks/s over 630 workers they used 0.48 cores, about 63 µs per task, of which 17 µs on the scheduler thread. That
extrapolates to 0.75 cores over all brokers at 12,000 tasks/s, and a limit near 58,000 tasks/s per scheduler thread.
Dispatch was therefore not optimized further. (Shared machine, single runs; task rates are message rates over 50.)

## Connections after hibernation

A machine can wake with connections that died without a reset. The heartbeat took about 4 s to find that. A shorter timeout after a pause
would still add itself to the resume, and would fail on a busy broker. So a remote worker closes its connections when either clock has jumped by
5 s, and reports its status on each new one. Local frozen workers keep theirs, because the kernel maintains them. Through a proxy that drops
old flows, the time from wake-up to hot was at most 0.1 s with live and with dead connections (one run of two workers each, shared machine).

The balancer's rule that one task is never deferred is superseded in [admission.md](admission.md).

## Worker faults and overhead in release 0.2

`bin/benchmark dispatch` runs three dispatchers, an agent and real worker processes, without ingress or the log. 80%
of the load goes to one dispatcher. Latency runs from the offer of a block to its scores in order. Texts are real
tweets (`--texts FILE`). All figures are from **one machine** with 32 cores.

Faults, with `--workers 30 --rate 22k/s --duration 15s --fault NAME`, the `paced` scorer, one run each on a shared
machine:

| Fault | Workers lost | p99 | Maximum |
|---|---|---|---|
| `kill` (10%) | 3 | 173 ms | 261 ms |
| `freeze` (10%) | 3 | 276 ms | 634 ms |
| `slow` (one worker, 20x) | 0 | 284 ms | 359 ms |
| `throw` | 0 | 148 ms | 205 ms |
| `exit` | 4 | 1,008 ms | 1,184 ms |
| `hang` | 4 | 1,705 ms | 1,899 ms |

With release 0.1's model, a saturated `minilm` worker spends 95.0% to 96.6% of its core in the scorer in its first minute (three runs, shared
machine, `--workers 2 --rate 8k/s --set worker.scorer=minilm`, `--duration` 15s or 20s). Most of the rest is JIT
compilation. It needs about 220 MiB, and an agent with few workers about 125 MiB.

## The rules in 0.3

A shard leader cuts committed messages into tasks of 8 ms at the worker's measured rate, 1 to 1,024 messages each.
They grow to 50 ms with a backlog, above 6,000 tasks/s, or if the scorer has a fixed cost per call.
A broker may have two tasks on a worker, or one while other brokers have work queued there.

- A worker's first tasks after a start or resume are sized for 10 ms. A task lasts at least 1.5 times the fleet's mean round
  trip, up to 125 ms. Behind the backlog of over 300 workers, it lasts up to 15 round trips.
- From `storage.shared_dispatch_rate` with a backlog, each replica dispatches a third of a shard, also during an election.
  A follower that fails or blocks the output for 400 ms is left out for 30 s.
- A saturated fleet scores messages in order of arrival across all brokers: a broker defers its messages while other
  brokers' older ones are queued on the workers, for 90% of the deadline at most.

| Event | Response |
|---|---|
| A worker disconnects | Its tasks are reissued at once, ahead of new messages. |
| A task takes 150 ms plus twice the mean turnaround, or 1 s | It is reissued, and the first result wins. The worker gets no task until it responds. |
| A task takes 20 ms plus three mean deviations longer than usual, and a worker is idle | The same, for the first tasks of a resumed worker and up to 0.2% of the others. |
| A worker holds a task for 2 s, runs below a fifth of the median rate for 5 s, or keeps failing while most others score | It is reported to the controller for replacement. |
| A broker does not answer a heartbeat within 3 s | The worker reconnects. The other brokers' credits are unaffected. |

## Late backlogs of several shards

A dispatcher served its shards strictly by arrival time, and a backlog that moves to another broker has one arrival time for all its chunks. One shard then waited for another's whole backlog.
Now, once the oldest message has missed the deadline, the shards that have waited for 90% of it get tasks in turn. The cost is that the largest backlog drains later.

| `BacklogTest`, ten clusters at once on 20 cores | Runs with a starved shard |
|---|---|
| Strict order of arrival | 3 of 10 |
| In turn only among moved backlogs, behind which new messages still waited | 7 of 15 |
| **In turn among all shards at the age limit** | 0 of 15 |
