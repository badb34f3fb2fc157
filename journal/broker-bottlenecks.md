# Broker bottlenecks on one machine

Targets: 600,000 messages/s with a p99 under 500 ms on under 12 broker cores, and 1,200,000/s with free scoring. All runs
use real tweets and the `paced` scorer on a 32-core virtual machine, idle unless said otherwise.

## A shared machine measures nothing

The first runs shared the machine with builds, at load averages of 100 to 360. Even 200,000/s had a p99 of 8 to 39 s
while the brokers used under 3 cores. Such runs were kept for CPU shares only. One also showed "lost" messages that were
not: a 20 s retention overtook the lagging consumer, which got its 410. The benchmark now keeps 60 s.

## 1. The limit was one consumer connection

| 1,200,000/s, one connection per shard | p99 of three runs, s |
|---|---|
| `baseline` | 14.1, 12.4, 13.8 |
| 0e908cb, with the faster parser and encoder | 7.3, 6.4, 7.4 |

The brokers averaged only 6 to 7 cores. The first guess was the dispatch window of twelve workers. CPU by thread showed
otherwise: the busiest application threads were the consumer's decoder for the hot shard and the event loop that encoded
for it. With three stripes the same step has a p99 of 275 ms, and the limit is 1,600,000/s.

`baseline` with three stripes also sustained 1,600,000/s (one run). So the later work did not raise this limit. It
lowered the cost: at 1,200,000/s, from 13.9 cores and a p99 of 847 ms to 8.9 to 10.1 cores and 337 to 531 ms. What fails
at 2,000,000/s, with the brokers at 11 to 12 cores, is not isolated.

## 2. The JIT compiler is the largest consumer of CPU

All brokers, 10 s of an overloaded run on the shared machine, about 70 s after their start (async-profiler):

| Threads | Share | Of which |
|---|---|---|
| HTTP | 25% | parsing 9, compression 7, reading and encoding 5 |
| C2 compiler | 23% | and most of another 8% in threads that had exited |
| Raft log, appenders and followers | 11% | Ratis's CRC in Java 1 |
| Applying entries | 9% | decompression 4 |
| Internal transport | 9% | |
| Garbage collection | 4% | |
| Dispatch and its feed | 3% | |

No method of the data path had more than 2% by itself. Over a cluster's first 100 s the compilers took 41% of all CPU,
and a first burst falls into exactly such a period. The guess was a deoptimization loop, but the compilation log has
2,680 C2 compilations with 296 invalidated, none more than five times. They are simply large: Netty, Ratis and future
chains inline deeply.

| Shared machine, 9 million messages, run side by side | Compiler CPU, s | HTTP CPU, s | All CPU, s |
|---|---|---|---|
| Defaults | 107 | 30 | 257 |
| `storage.entry_interval=25ms` | 101 | 32 | 256 |
| `MaxInlineLevel=9 InlineSmallCode=1000 FreqInlineSize=150`, 4 GC threads | 65 | 33 | 222 |

| `burst`, one run each | Peak cores | Mean cores | Burst p99, ms | CPU wait on the host, s |
|---|---|---|---|---|
| Defaults | 8.1 | 4.9 | 851 | 88 |
| The three inlining options | 5.9 | 3.9 | 387 | 19 |

The second table overstates the gain, because the host was busier in its first run, and its second run also has the
dispatch change 5777a72. The options cost up to 9% in the HTTP threads for good, and save cores when it matters: in the
first burst, and on a broker that restarts during one. Brokers are billed for all their cores anyway, so the options
are in `broker.options`. The GC thread count gained nothing and is unchanged.

## 3. Twice the ceiling

At c6bc597, `burst --scale 2` had a clean audit and 3.0 GiB per broker, but its p99 stayed between 1.85 and 2.08 s for
25 s, and 98.4% of the admitted overload was on time. Admission let the queue use so much of the deadline that the rest
of the path, 300 to 400 ms at this rate, no longer fitted.
e70adbc shortens the queue under sustained overload; [admission.md](admission.md#twice-the-ceiling) has the runs that confirm it.

## 4. The hand-off from a stream's thread to its event loop

On the shared machine (load average 25 to 65), the same overload left the output 31 s behind, although it drained at
800,000/s once the input stopped. A stream could queue only 256 KiB, about 1,100 records, before it waited for an event
loop that was busy parsing. With 1 MiB (54fb24f) the p99 was 4.2 s at a load average of 25 to 140, and the stream
recovered by itself. That is one noisy run each, the second also has e70adbc, and both missed the contract.

## 5. The burst against `baseline`

`bin/benchmark burst` on `baseline` and 5db924d, alternately, with no warm-up round. Each run offered 24.8 to 24.9
million messages and had a clean audit. Late messages include refused ones.

| In run order | Windows held, of 9 | Late | Refused | Burst p99, ms | Peak cores | Mean cores | Largest broker, GiB | CPU wait on the host, s |
|---|---|---|---|---|---|---|---|---|
| `baseline` | 4 | 16,435,076 | 4,640,482 | 15,935 | 9.99 | 5.66 | 3.02 | 236 |
| 5db924d | 9 | 0 | 0 | 349 | 6.15 | 4.07 | 1.95 | 10 |
| `baseline` | 6 | 8,262,246 | 0 | 3,903 | 7.94 | 4.66 | 2.85 | 24 |
| 5db924d | 9 | 0 | 0 | 373 | 6.20 | 3.95 | 1.97 | 9 |
| 5db924d | 9 | 0 | 0 | 309 | 6.19 | 4.01 | 2.07 | 8 |

A third `baseline` run and a `--scale 2` run were planned and skipped for lack of time. The host was much busier during
the first `baseline` run, so the second is the fairer comparison. The whole benchmark used 2,654 and 2,265 CPU seconds on
`baseline`, and 1,744 to 1,784 on 5db924d. These runs do not isolate what each change in between gained.

## 6. The burst at ec05f2a against 8eb754d

Three rounds with no warm-up. Each ran `burst` on 8eb754d, then `burst`, `burst --scale 2`
([admission.md](admission.md#twice-the-ceiling)) and `burst --tls` on ec05f2a. Every audit was clean, and no run below
refused a message. The CPU wait of ec05f2a is the sum over the three runs of its round.

| In run order | Seed | Windows held, of 9 | Late | Burst p99, ms | Peak cores | Mean cores | Largest broker, GiB | CPU wait on the host, s |
|---|---|---|---|---|---|---|---|---|
| 8eb754d | 123797 | 9 | 0 | 703 | 7.50 | 4.42 | 2.03 | 134 |
| ec05f2a | 371845 | 9 | 0 | 293 | 7.20 | 4.62 | 2.13 | 55 |
| ec05f2a, TLS | 593171 | **6** | 10,329,186 | 6,271 | 9.83 | 5.94 | 2.98 | |
| 8eb754d | 403433 | 9 | 0 | 671 | 6.70 | 4.33 | 2.82 | 184 |
| ec05f2a | 560517 | 9 | 0 | 269 | 6.77 | 4.22 | 2.01 | 18 |
| ec05f2a, TLS | 905911 | 9 | 0 | 335 | 7.38 | 4.41 | 2.31 | |
| 8eb754d | 835825 | 9 | 0 | 293 | 5.82 | 3.72 | 2.14 | 3 |
| ec05f2a | 698209 | 9 | 0 | 285 | 6.75 | 4.25 | 2.15 | 16 |
| ec05f2a, TLS | 482263 | 9 | 0 | 305 | 7.06 | 4.48 | 2.52 | |

The lower median p99 is no evidence of a gain, because the host was busy during the first two runs of 8eb754d. In the
quiet third round the p99 is the same, and ec05f2a uses 0.9 more cores at the peak. Its median is also 0.6 cores above
that of 5db924d in section 5, so CPU use has probably regressed by 9% to 16%. The commit responsible is not identified.

The TLS miss is unexplained. It was in the busiest of ec05f2a's rounds, but 8eb754d held without TLS under more
contention, and the run's logs were not kept. The only earlier TLS run, before the stream read-ahead of section 4, held
with a p99 of 679 ms, 8.3 cores and 2.6 GiB.

## 7. The limit and retention at 08045ad

`bin/benchmark limit`: p99 in ms, and peak cores in parentheses. The first four rows are in run order, with clean audits.

| Commit | 600,000/s | 1,200,000/s | 1,600,000/s | CPU wait on the host, s |
|---|---|---|---|---|
| 8eb754d | 551 (12.4) | 535 (11.1) | 1,839 (11.4) | 290 |
| 08045ad | 771 (10.5) | 1,167 (9.7) | 4,127 (10.7), **16,494,856 late** | 306, with `retention` |
| 08045ad | 148 (9.7) | 361 (10.1) | 1,135 (10.9) | 59 |
| 08045ad | 251 (10.5) | 353 (9.1) | 1,135 (10.5) | 70 |
| The three runs of section 1 | 195, 185, 158 (9.9 to 10.4) | 531, 377, 337 (8.9 to 10.1) | 8,383, 409, 555 (10.4 to 10.6) | |

The sustained rates are the same as in section 1, but the p99 of the runs that sustain 1,600,000/s has at least doubled.
8eb754d ran once, for lack of time, and on a busy host, so these runs cannot separate the code from the host.
2,000,000/s was not repeated; it had failed with a p99 of 9,087 and 6,399 ms on 11.2 to 11.8 cores.

`bin/benchmark retention` stored 177, 322, 361, 369, 354, 283, 290, 282, 291 and 307 MiB after its ten rounds, with
Zstandard and a retention of 60 s. The earlier run, with LZ4 and 20 s on a shared machine, had 236 to 271 MiB on disk and
153 to 198 MiB of live heap, so the two do not compare the compression.

## 8. TLS at cb13432 against 8eb754d

[Early reissues](overloaded-brokers.md#stalls-while-the-fleet-grows) were the suspect for both the extra CPU and the TLS miss of section 6, and
38153db cut their share from 3% to 0.2%. `burst --tls`, alternately; all six runs held with no late message:

| Commit | Burst p99, ms | Peak cores | Mean cores | CPU wait on the host, s |
|---|---|---|---|---|
| 8eb754d | 399, 375, 317 | 8.84, 6.67, 6.74 | 4.78, 4.21, 4.11 | 36, 4, 8 |
| cb13432 | 379, 331, 269 | 7.05, 7.14, 6.64 | 4.32, 4.32, 4.08 | 32, 3, 2 |

The two no longer differ. Three runs that held do not prove that the miss is gone. The plain burst and the limit were not repeated.

## 9. The code or the host?

Two questions were left open: whether the p99 at 1,600,000/s had doubled, and whether 38153db had removed the miss of section 6.
The answer to both is no. `limit`, alternately, with at most 30 s of CPU wait on the host:

| Commit | p99 at 1,600,000/s, ms | Peak cores |
|---|---|---|
| c5744b1, which published section 1 | 433, 439, 433, 427 | 11.46, 10.13, 9.95, 9.92 |
| 976eeaa | 355, 357, 387, 401 | 9.68, 9.61, 10.06, 9.61 |

So the current code has no such regression; 08045ad itself was not repeated. The plain `burst` ran in two alternating series, the first of which met a busy
host. The later commits have [parallel connections](catch-up.md). Burst p99 in ms, with peak cores and the host's CPU wait in seconds:

| Series | bfc0b96 | beaee74, then 84077c8 |
|---|---|---|
| First | 429 (7.85, 50) | 251 (6.83, 8) |
| | 10,687 (6.46, 866), **13,913,763 late** | 4,031 (6.57, 1,233), **8,316,967 late** |
| | 1,335 (7.25, 1,420) | 599 (7.26, 659) |
| Second | 607 (7.98, 13) | 233 (5.91, 21) |
| | 303 (6.36, 3) | 259 (6.46, 4) |
| | 373 (6.67, 70) | 252 (6.25, 28) |

Both versions have 38153db, and both missed when the host withheld about a third of the CPU time that they asked for. The wait is known only per run,
not per second, which may be why one run held with more of it. The later commit had the lower p99 in all six pairs.
