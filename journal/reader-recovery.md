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

## At the peak: a regression that is not fixed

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

Untested candidates are the longer lines (`received_ms` and `model`), the scheduler's limit of half the cores, and its handoff every millisecond. The commits were not bisected.

## The late consumer's 410 and the rolling restart's 95.1%

Neither run of [fault-testing.md](fault-testing.md) was reproduced for this entry, so **neither cause is established**.
Both were one uncompressed JSON stream, on brokers with up to 18% steal. One thread encodes a stream, and the runs above show that it has little margin at high rates.
The late consumer was also in the catch-up class, whose limit of an eighth of the cores is gone, but its first 410 preceded that limit.
