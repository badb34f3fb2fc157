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

## Roofline

A task needs one write and one read on the broker, and a few copies of its texts: about 4 KB, or 50 MB/s per copy at
600,000 messages/s. So system calls and thread wake-ups set the cost, not bytes. At 800 tasks/s the schedulers and
their I/O threads used 0.17 cores, about 210 µs per task, with a wake-up for nearly every message. At about 7,700
tasks/s over 630 workers they used 0.48 cores, about 63 µs per task, of which 17 µs on the scheduler thread. That
extrapolates to 0.75 cores over all brokers at 12,000 tasks/s, and a limit near 58,000 tasks/s per scheduler thread.
Dispatch was therefore not optimized further. (Shared machine, single runs; task rates are message rates over 50.)
