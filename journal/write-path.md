# The write path's CPU and latency

Targets against ddbfdb6: half the burst's peak cores and p99; 1 core and 60 ms at 40,000 messages/s; the contract and a 500 ms stall
through a leader's death at 600,000/s on 4-core machines; three times the rate on 12 brokers. **None is fully met.**
The last section has the final figures, and [thread-handoffs.md](thread-handoffs.md) the later work.

## The redesign's cost

`limit --rates 600k/s`, alternately. ddbfdb6: 8.22, 6.66 and 6.67 mean cores, p99 232, 116 and 131 ms. 4703dc1, with the new cluster core, RPC layer
and term check: 7.35, 7.10 and 6.72 cores, p99 126, 122 and 119 ms. The ranges overlap; a cost of 6% is not excluded.

## The profile

At 40,000/s on a shared machine, three brokers used 3.2 cores and were scheduled 28,000 times a second, for at most 300 log entries.
async-profiler gave transport threads 23%, the log writers 11%, compilers 10%, apply threads 9%, HTTP 8% and appenders 6%. Context switches alone took 14%, and no Java method 1%.
The feed's second decompression took 0.3% there and 1.2% at 300,000/s, so it was not pursued. At 300,000/s, new pages took 13%.

## Task size

Output is ordered, so a message waits for the slowest task before it, which has itself waited behind other brokers' tasks. **Simulated** p99 in ms from offer to score, with three brokers:

| Shortest task; most tasks/s of a broker | 40,000/s on 44 workers | 600,000/s on 630, 75% on one key |
|---|---|---|
| 50 ms, as before | 123 | 150 |
| 25 ms; 16,000 | 57 | 99 |
| **15 ms; 10,000** | 38 | 74 |
| 15 ms; 32,000 | 38 | 62 |
| 10 ms; 16,000 | 32 | 60 |

Tasks stay long for a scorer with a fixed cost per call, which a regression estimates. The first version regressed on the message count and never shortened a task:
workers of different speeds all took 50 ms, which looks like a fixed cost. It now regresses on the expected duration. Only the `paced` scorer was measured.

Live, the p99 at 40,000/s fell from 191 to about 100 ms in `burst`. **This costs CPU**: on separate machines, brokers use 0.4 cores more at 40,000/s than ddbfdb6 did, all changes together.
More tasks are also the likely reason that `limit` got much cheaper and `burst` did not; that was not isolated.

## Options, one run each

`limit --rates 40k/s,600k/s` on new brokers, two runs side by side on 16 cores each. All have the token bucket for entries, whose gain was not timed alone, and the
consumer that reads stored blocks. Differences under about 10% are noise. Each row after the third changes the third alone.

| Option | 40,000/s: mean cores, p99 ms | 600,000/s: peak cores, mean cores, p99 ms | Verdict |
|---|---|---|---|
| Growing heap (busy host) | 4.75, 93 | 8.31, 6.75, 1,503 | |
| Resident heap (beside it) | 4.67, 73 | 6.28, 5.44, 911 | Benchmarks now use it. Deployed brokers already did, so they gain nothing. |
| Also huge pages | 4.29, 70 | 5.18, 4.56, 191 | Kept, but the host was also quieter. |
| The next entry carries the commit index, within 12 ms | 3.86, 72 | 4.57, 3.96, 153 | Kept, while entries are frequent. The median rose by 7 ms. |
| One thread per transport | 4.19, 69 | 5.34, 4.48, 181 | No gain. |
| Entry interval 20 ms | 3.25, 88 | 4.99, 4.11, 193 | The median rose by 25 ms. |
| Only the C1 compiler | 2.99, 61 | 5.62, 5.12, 187 | Cheaper at the start, dearer at the peak. |
| Much higher C2 thresholds (ran alone) | 3.57, 61 | 5.18, 4.67, 148 | Rejected; see below. |
| Preallocate 256 KiB of log | 3.81, 63 | 5.64, 4.60, 176 | No gain at the peak. |
| A snapshot every second | 4.41, 69 | 4.60, 4.16, 170 | The 200 ms spikes remained, so large fsyncs are not their only cause. |
| 1 ms between dispatcher cycles, rarer segment writes, 4 GC threads, no leak detection | 4.13, 66 | 4.93, 4.43, 165 | No gain. |

Restricting C2 to the data path [costs more](compiler-options.md).

The higher thresholds were meant for a restarted broker. On separate machines, together with the delayed commit index, they used 3.44 to 4.13 cores at 40,000/s against 2.45 to 3.00,
probably because code stays in the slow profiling tier. With the leader killed they had 0, 10,496 and 7,218,378 late messages, the last at 19% steal. The delay alone was not run there.

## Not built

- **Registering and appending in one round.** If the home leader answers before its commit and then dies, parts of an unregistered batch are saved, and its retry can get 429. It would save one interval and one commit.
- **Scoring while the entry replicates.** Offsets are known only after deduplication, at apply time. It would save one commit.
- **One event loop per shard.** Ratis owns most of the threads. The profile suggests that 1 core needs far fewer handoffs per entry, or far fewer entries.
- **A hand-over for lack of CPU**, beyond the existing one for slow applying, and **dispatch from followers**.

## Figures of releases 0.1 and 0.2

The method is that of [docs/benchmarks.md](../docs/benchmarks.md). "Current" and "plain" are 0.2.

### The burst

```sh
bin/benchmark burst --texts tweets.jsonl.gz
```

This starts the processes of `local --profile reference` with 630 `paced` workers. It replays `hot-key` through HTTP: 25
million messages, a 20 s ramp to 600,000/s, and 80% of the burst on one key. It takes 3 minutes and needs about 32 cores
and 64 GiB. `paced` workers wait instead of computing, so it says nothing about scoring speed.

| | Runs | Contract | Burst p99, ms | Cores of all brokers, busiest 5 s | Largest broker, peak resident GiB |
|---|---|---|---|---|---|
| Target | | held | under 500 | under 12 | under 4 |
| Plain | 2 | held, 0 late in each | 220, 204 | 6.70, 6.43 | 2.95, 2.97 |
| `--tls`, on every connection | 3 | held, 0 late in each | 379, 331, 269 | 7.05, 7.14, 6.64 | 2.61, 2.23, 2.36 |
| `--scale 2`, twice the ceiling, on 30 cores of a shared machine | 1 | held | 1,751 | 9.51 | 2.65 |

Every audit was clean. The plain runs had `--set agent.cold_start_delay=0s`. Release 0.1 takes 247 to 295 ms and 6.3 to 7.0 cores,
so the aim of halving both is missed. The other two rows are from 0.1 and were not measured again.

**The contract can fail when the host withholds CPU.** The plain runs waited 2 core-seconds for the host. Of four runs of 0.1 that waited
660 to 1,420, two held with a p99 of 0.6 and 1.3 s, and two had **33% and 56% late**.

With `--scale 2`, 12.7 million of 49.8 million messages got 429, and 269 of those admitted were late. Its target is the
2 s deadline, because admission fills the queue on purpose.

### The brokers' limit

```sh
bin/benchmark limit --texts tweets.jsonl.gz --rates 600k/s,1200k/s,1600k/s
```

Twelve workers score with the lexicon and never wait. Each rate is reached in 5 s and held for 20 s, with 80% on one key.
A rate is sustained if the audit is clean and 99% of the messages are on time. These figures are from 0.1, whose consumers read JSON. All four runs sustained
**1,600,000 messages/s**. A busy host can lower that to 1,200,000.

| Messages/s | p99 of each run, ms | Cores of all brokers, busiest 5 s | Largest broker, GiB |
|---|---|---|---|
| 600,000, on brokers that have just started | 144, 137, 149, 149 | 9.0 to 10.6, with the JIT compiler | 1.9 |
| 1,200,000 | 337, 323, 265, 419 | 8.0 to 9.2 | 2.9 |
| 1,600,000 | 355, 357, 387, 401 | 9.6 to 10.1 | 3.0 |

### Separate machines

Brokers ran on 4-core virtual machines. Their tunnelled network uses the same cores, their speeds differ, and the hosts withheld 0% to 32% of their CPU time.
Each version ran once on each of three clusters, in rotation. "Current" predates the delayed commit index of
[journal/write-path.md](../journal/write-path.md).

| Three brokers | Target | 0.1 | Current |
|---|---|---|---|
| 40,000/s on 44 workers, after a minute: cores of all brokers | 1 | 2.53, 2.03, 2.32 | **3.00, 2.45, 2.68** |
| The same: median 5 s p99, ms | 60 | 196, 181, 235 | **146, 119, 101** |
| The busiest leader killed at 600,000/s: late, of 26.7 million | under 1% | 11.9 million, 245,980, over 10 million | 0, 4,773, 0 |
| The same: longest stall, ms | 500 | 844, 492, unknown | 424, unknown, **1,011** |
| The same: cores before the kill | | 6.48, 6.68, 7.49 | 5.12, 5.92, 5.52 |

The killed broker restarts after 5 s; there are 132 workers of 5,000/s, and `replay --compress` offers the load. The two "unknown" runs, and four at 40,000/s,
were stopped before their audit. The other audits were clean, and both complete current runs with a kill held the contract.

With free scoring, 1,000 Zipf keys and one shard per broker, three brokers were on time at 1,300,000/s and failed at 1,500,000. Twelve were on time at 2,400,000/s and failed at 3,000,000:
**1.8 times the rate, against a target of 3**. That is one unaudited run each, in 30 s steps, with the delayed commit index and raised compiler thresholds.
Only the busiest quarter of the shards fell behind, at 1,100,000/s; the others held to a total of 3,600,000/s.
A key's messages all pass through one leader, which receives, replicates and dispatches them, so more brokers do not raise one key's limit.
