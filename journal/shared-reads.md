# Stored blocks and shared reads

## Problem

Every consumer made its broker decompress each chunk and encode it as JSON, and then parsed that JSON. Filtered readers
decompressed everything, and were not limited while they wrote nothing.

## Method

`bin/benchmark readers` and `client`, with the commands in [the last section](#figures-of-release-02). Two benchmarks ran at a time on
disjoint cores of one otherwise idle machine, and shared its disk. Steal was under 1.5% of the CPU time used. For ddbfdb6 the
three benchmark classes were copied into its checkout. Round one alternated ddbfdb6 with bdab8e5; round two measured 43b6de6.
A change's own gain comes from a build with only that change switched off.

The first run on each fresh machine was the slowest in almost every figure, and its largest broker had 2.7 GiB resident instead of
1.8. The cause is unknown. Those runs are included, and listed first.

## Stored blocks

| | Two cores send, read and audit 600,000/s: late of 13.5 million | p99, s | One consumer, million/s |
|---|---|---|---|
| ddbfdb6 | 12.4, 11.0, 9.9 million | 24, 12, 9.0 | 0.36, 0.41, 0.45 |
| Round one | 0, 0, 0 | 0.50, 0.75, 0.49 | 1.8, 2.1, 1.9 |
| Round two | 0 | 1.0 | 0.40, 2.1, 2.2 |
| Round two, blocks off | 10.1 million | 10 | |

The consumer of ddbfdb6 read only 0.2 million records, so its rate includes more warm-up. The brokers' peak fell only from
6.3 to 7.1 cores to 6.0 to 6.8, but the old consumer did not keep up, so they encoded less than the full rate.

The decoder moved to `core`, so that the keyed step exists once. The client depends on that jar without its dependencies.
A chunk is scored in several commits, so a frame omits the chunk and the run that the previous frame ended inside.

A filtered stream stays JSON. Blocks with a selection bitmap were considered, but not built: when producers mix matches, a
reader of a small match would receive the whole shard. So a consumer of only the hot match gains nothing.

## Many readers

600,000/s on three brokers of four cores each, with ten JSON readers of everything and 100 that read a 10% match from
`earliest` again and again. The replayer, the workers and all readers share eight cores, which may limit the JSON readers too.

| | Replayer's p99, s | Largest lag of the ten, s | Filtered records read, million |
|---|---|---|---|
| ddbfdb6, whose replayer reads JSON; the runs last over twice as long | 60, 64, 65 | 64, 68, 69 | 147, 154, 168; 12 to 46 readers failed |
| Round one: catch-up class while over 5 s behind | 0.36, 0.45, 0.44 | 16, 13, 12 | 19, 19, 20 |
| **Round two: from 4 s behind until the tail** | 2.8 (14% late), 0.24, 0.25 | 19, 8, 12 | 22, 23, 21 |
| No permit for records under 250 ms old | 0.75, 0.38 | 15, 10 | 20, 21 |
| No classes, one permit per core (one run per round) | 0.54, 0.39 | 18, 17 | 35, 36 |

The classes gain about 0.15 s of p99, and cost 40% of the catch-up rate. So most of the gain over ddbfdb6 is probably from
blocks. **The ten JSON readers are not on time in any variant.** The first guess, that readers just under the threshold took their
permits, explains at most a third of the lag. The second, that handing over permits is too slow, was wrong. The brokers use 11 of their
12 cores, about 6 of them for writes. A JSON reader that once falls behind the line cache encodes alone, and probably lacks the
CPU to return. A larger cache, or making such readers advance together, was not tried.

| Change by itself | Load | On | Off |
|---|---|---|---|
| `LineCache`, 16 MiB | The ten readers only: largest lag, s | 3.3, 1.0, 1.2 | 14.4, 15.3, 14.6 |
| `ChunkIndex` | 12 filtered readers at 200,000/s: million records | 17.4, 20.8, 20.2 | 13.9, 15.7, 14.0 |
| The same | All 110 readers at 600,000/s, round one | 19, 19, 20 | 23 |
| A weak reference to each decompressed chunk | No JSON reader: brokers' peak cores | 6.8 | 6.1 |

The last row is one run each, within the spread, and shows no gain for writes alone. Its intended case, many filtered readers of the
tail, was not measured. Nor were the two separate threads for consumers' disk reads.

## Two indexes

Matches that are live together share every 512 KiB page, so only an index of chunks helps there. Storing it would change the segment
format, so `ChunkIndex` is filled in memory by the first filtered reader. It gains nothing if producers mix matches in a batch.

Over a day, most offsets lie outside a given match. `MatchIndex` keeps up to eight ranges per match in the checkpoint, and a stream
skips the gaps without reading them. The benchmark's matches are all live, so its gain is not measured; a test skips 10^12
offsets. Records before a checkpoint of release 0.1 are not indexed.

Both caches were first keyed by offset alone. That was wrong, because `recover` reuses offsets; fa79eb9 fixed it.

## Figures of release 0.2

These ran on one 32-core AMD EPYC virtual machine, with free scoring, [real tweets](../docs/benchmarks.md) and 80% of the messages on one key. Each command also had `--texts`, and `JAVA_TOOL_OPTIONS=-XX:ActiveProcessorCount=4`.

| Load | `bin/benchmark` | Each run |
|---|---|---|
| One `Producer` for 10 s, on 12 cores with a cluster that has just started | `client` | 137,000, 215,000 and 240,000/s, in order |
| One `ScoreConsumer` that reads those messages | the same | 0.4, 2.2 and 2.1 million/s |
| Two cores send, read and audit 600,000/s | `readers --full 0 --filtered 0 --cpus 20-29 20-29 20-29 30-31` | 0 late in four runs; p99 0.5 to 1.0 s |
| 600,000/s on three 4-core brokers, with ten JSON Lines readers of everything | `readers --filtered 0 --cpus 0-3 4-7 8-11 12-19` | Java consumer: 0 late in three runs. The JSON readers lagged up to 1.0, 1.2 and 3.3 s. |
| The same, and 100 filtered readers that keep restarting from `earliest` | `readers --cpus 0-3 4-7 8-11 12-19` | Java consumer: 0, 0 and **14%** late. **The JSON readers lagged up to 8, 12 and 19 s.** |

Each row's worst figure, except on two cores, is from the machine's first run. A JSON reader at the peak needs spare broker cores.
