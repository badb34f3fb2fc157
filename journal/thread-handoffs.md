# Thread handoffs, log entries and the shard count

## The problem

At 40,000 messages/s, e04face's three brokers used 2.4 cores on a busy machine, and a prototype with one event loop around Ratis 0.64.
A log entry cost 44 context switches. The targets were 1.2 cores and a p99 of 70 ms there, and 3.4 cores and 130 ms in `burst`.
**The defaults miss them.** [docs/benchmarks.md](../docs/benchmarks.md) has the figures.

## Changes

One data loop per broker was not built: Ratis owns the log writer, appender, commit and apply threads. Single handoffs were removed instead.

| Commit | Change | Gain by itself |
|---|---|---|
| 2cefbcf6 | The caller writes small frames to an idle socket; one I/O thread per port; coalesced wake-ups | Not recorded |
| d80cde42 | Keys are stored beside each chunk, so replicas apply scores without decompressing | Not recorded. Decompression takes 112 ns a message, which bounds it at 0.2 cores at the peak. |
| 4b9cbc00 | [Register and append in one round](one-round-writes.md) | Not timed |
| bd3a2656, 22602186 | The batcher appends on its own thread; statistics every 100 ms; reservations pruned only at a limit | Not recorded |
| 5eb19a0d | Reverts running the appender on the reporting thread | That had saved 1,500 wake-ups a second and no measurable CPU |
| de3a1a05 | The shortest task is 8 ms instead of 15 | 12 ms off the p99, for 0.08 more cores |

Together with all other changes since e04face, they save 8% and 12% of the CPU at 40,000/s in two side-by-side runs, and 0.02 to 0.04 cores when idle.
The two runs differ by more than that, so only the pairs are comparable. The cost was still falling after 100 s. On an idle machine, e04face already meets the idle target.

Except for the first `burst`, the measured build also had the rejected lookahead of [reader-recovery.md](reader-recovery.md), which only JSON readers use,
and `burst` had `--set agent.cold_start_delay=0s`. The first waited 15 core-seconds for the host, the groups of runs with the other two 156 and 140, and e04face's third run 626.
So the releases were not compared under equal conditions in `burst`.

## The profile

async-profiler on 86a2b13b, 15 s of `limit` on a busy machine, in percent of the brokers' CPU:

| Threads | 40,000/s | 600,000/s |
|---|---|---|
| Ratis log writers, with `fdatasync` | 15 | 13 |
| Ratis appenders, followers and commit | 16 | 9 |
| Transport | 13 | 11 |
| Apply | 12 | 9 |
| HTTP, parsing and compression | 10 | 26 |
| JIT compiler | 9 | 9 |
| Dispatcher and feed | 4 | 7 |
| Batcher | 4 | 2 |

No single change that is left would close the gap. Stacks in the history, the latency buckets and the series are 65 of 29,756 samples at 600,000/s, or 0.2%.

`burst`'s busiest 5 s are its first, at 40,000/s: 6.9 cores, of which live threads other than the compiler's take 3.1. At the peak it uses 5.1 to 5.3, and `limit` 3.7
with twelve workers instead of 630. Compiling before the first message was not tried.

## One shard or three

| | Three | One |
|---|---|---|
| 40,000/s: mean cores, two runs | 1.47, 1.81 | 0.86, 1.10 |
| From idle to 600,000/s in 5 s, free scoring: cores on the plateau; p99 | 3.7; 142 ms | 3.2; **1,119 ms** |
| Steepest burst, leader frozen: cores; p99; longest stall | 5.8; 1,159 ms; 399 ms | 5.1; 1,231 ms; 359 ms |

The last two rows are one run each, with no late message. Kills and partitions were not compared, and no broker was limited to four cores.
On 4-core machines, e04face with one shard had 81% on time after its leader's kill, where three held.
**Three stayed the default** until [shard-count.md](shard-count.md): one shard saves 40% at the baseline, but these runs do not show that it is as safe.
