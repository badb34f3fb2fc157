# Readers that fall behind

## The problem

In e04face, 28 JSON readers at 80,000 messages/s that paused for 10 s fell further behind until they got 410, while cores were idle.
Streams that were 4 s behind shared an eighth of the cores, and each encoded alone.

## Changes

| Commit | Change |
|---|---|
| d92641e7 | One scheduler serves current streams first and gives the rest to those that catch up. The line cache also holds a backlog. |
| 3688ada4 | A stream waits for the one that encodes its lines. Half of the current streams' slices go to the one furthest behind. |
| 86a2b13b | Streams that catch up yield while a current one falls behind. |

Their separate gains were not recorded. With all three, the 28 readers were current 10 s after their pause (one run, on a busy machine with 7 to 12 idle cores).

## At the peak: a regression, and the first attempts

`bin/benchmark readers --cpus 0-3 4-7 8-11 12-31` on an idle machine, with `-XX:ActiveProcessorCount=4` except in the run with 18.4 s.
Each figure is one run's largest lag of the ten unfiltered readers, in seconds. The target is 2.

| Variant | With 100 that catch up | Alone |
|---|---|---|
| e04face | 7.9 | 0.2 |
| **The three changes** | 18.4, 14.5 | 11.2 |
| A: half of the large reads are reserved for current streams | 17.0 | |
| B: a new stream that is 250 ms behind counts as catching up | 13.5 | |
| A and B | 8.4 | |
| A and B, and a current stream is never demoted | 1.5 | |
| Lookahead: a stream encodes the next 512-line ranges instead of waiting | 2.3, 16.9, 13.3 | 6.8 |

The 100 readers also read less: 7 to 9 million records, against e04face's 23 million. The Java consumer's p99 was 305 and 1,799 ms, against 699.

The 1.5 s is probably chance: no reader reached the 4 s at which that variant differs. No variant was kept.

The lag grows steadily from the start of the plateau, also without the 100. Each broker uses about three of its four cores, and its stream threads about one.
That suggested that waiting for one encoder limits all streams to one core. The lookahead removes that wait, but its results overlap with the others.
With it, the 28 paused readers also got 410, in one run on a machine with 3 idle cores at the end. So the guess is unconfirmed.

## Three faults of the benchmark

- The documented way to set `ActiveProcessorCount` was `JAVA_TOOL_OPTIONS`. That reaches the benchmark's own JVM, whose `SmallMachine` then starts the brokers with
  **only the C1 compiler**. The figures of [shared-reads.md](shared-reads.md) were taken so, and probably those above. `HEADSTART_JAVA_OPTS` reaches only the nodes.
- `--cpus` did not pin the twelve workers, which took 3.3 cores wherever they were free.
- The readers counted lines byte by byte, which took 2 cores. With that fixed, eight cores suffice for everything but the brokers.

## The cause

The runs from here on used 20 cores of a faster machine, whose other 12 were busy. Counters in `LineCache`, for each broker and second, with the last two faults still present:

| Load | Largest lag, s | Lines encoded | Wall time in the encoder, s |
|---|---|---|---|
| 600,000/s, with the 100 | 0.2 | 600,000 | 0.43 to 0.52 |
| 750,000/s, C1, alone | 11.1 | 700,000 to 910,000 | **0.90 to 1.14** |
| The same with 8 permits instead of 2 | 0.7 | 730,000 to 820,000 | 0.91 to 1.11 |

The cache worked: each line was encoded about once. But **one thread at a time encoded for all of a broker's streams**, and at 80% utilization a
thread waits in the run queue for as long as it runs. Half a core of encoding therefore fills the second. Streams that waited for the encoder
kept their permits, so the others could not even copy finished lines. In e04face, a stream that fell behind encoded in parallel, and lines were shorter.
This was found by counters and a profile; the three commits were not bisected.

## The fix

a9698f2e replaces each stream's thread and the scheduler with one pool of half the cores, in the same order of priority. No task blocks.
Threads claim ranges of 256 to 768 lines. A stream whose range is claimed encodes a following one, and a single stream gets help from free threads.
The rule that made catching-up streams yield is gone, because current streams that are behind now fill the pool.

Largest lag of the ten beside the 100, in seconds, with the corrected benchmark. In parentheses are the millions of records that the 100 read.

| Brokers | e04face | Before | a9698f2e |
|---|---|---|---|
| Default compilers | | 2.6 (29) | 0.13 (45), 0.0 (60) |
| Only C1, as a slower machine | 4.1 (30) | 16.7 (8) | 0.0 (23) |
| The host withheld 30 to 630 core-seconds a run | 20.6, 22.2 | 21.7 | 19.9 to 45.4, in 16 runs |
| The same at 300,000/s | 20.1, 19.4 | 23.1, 20.7 | 20.9, 20.3, 13.6 |

The two runs with default compilers precede a last change to when a stream flushes. The 28 paused readers were current within 10 s, in three of three runs.

**The fix needs spare CPU.** In the last two rows the same work took at least half as much CPU time again, and the ten lagged 14 to 19 s even alone (e04face: 14).
Many of the 16 runs missed the contract. Half had the inlining limits of [compiler-options.md](compiler-options.md), with no visible effect.
The 100 still read about 20 million records, probably because a stream that is 4 s behind loses its priority over them. A run with the pool but
without parallel ranges fell into that period, so their separate gains are unknown.

With the uncorrected benchmark and other jobs on the brokers' cores, the pool lagged 2.0 and 13.3 s (the second under a profiler), against 11.2 and 0.2 before
and e04face's 14.7. At 750,000/s with C1 it lagged 10.6 s, 5.7 with three threads and 6.3 with a cache of 64 MiB. Neither was kept: one noisy run each.

Encoding costs about 770 ns a line under load: strings 26%, the two decimals 26% and decompression 14%. It was not optimized.

## Separate machines: the network is the limit

Three 4-core brokers and one 8-core machine for all readers, with a tunnelled network. Bare TCP carried 196 MB/s on one connection, and 320 MB/s
into that machine; the brokers sent it 490 MB/s at most. One uncompressed stream needs about 180 MB/s at 600,000/s. One run each, with clean audits:

| Messages/s | Readers of everything; that catch up | Largest lag, s |
|---|---|---|
| 300,000 | 3; 0 | 0.2 |
| 40,000 | 10; 10 | 1.2 |
| 40,000 | 10; 100 | **17.3**; 14.3 before a9698f2e |
| 600,000 | 10; 0 | **19.8**. The workers' and the replayer's machines were saturated too, and the contract was missed. |

That explains the lag at the baseline in [final-runs.md](final-runs.md): TCP shares a full link by connection, so each of 110 gets 3 MB/s, and a current stream needs 12.
**The pool gives current streams priority for CPU, but not for bandwidth.** Throttling the others while a current stream's socket is full was not built: the broker
cannot tell a full link from one slow consumer, which could then keep all others from catching up.

## The late consumer's 410 and the rolling restart's 95.1%

Neither run of [fault-testing.md](fault-testing.md) was reproduced for this entry, so **neither cause is established**.
Both were one uncompressed JSON stream, on brokers with up to 18% steal. Two limits that are now measured each suffice at such rates: a single encoder, which a9698f2e
removes, and one connection's 196 MB/s on those machines, which is about 650,000 lines/s.

## What remains open

The rest is from reading the code and the runs above; nothing was measured again.

- **Without spare CPU**, `CatchUpTracker` sees only a stream's age. A current stream that the broker delays by 4 s joins the class of those that catch up, and its share of the
  encoding falls from seven eighths to about half. `CatchUpTrackerTest.aCurrentStreamThatTheBrokerServesTooSlowlyKeepsItsPriority` is expected to fail.
  Keeping its priority was not built. With too many current streams, all would then fall behind together and get 410, while now the least delayed ones reach the tail again.
  The ten readers also lagged by 14 s without any others, so no order of service meets the deadline there.
- **On a full link**, TCP decides the shares, as above.
- **The rolling restart's 95.1%** needs its 150,000 messages/s on separate machines, and was not repeated.
