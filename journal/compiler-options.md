# Compiler options and other settings against the brokers' CPU

## The problem

`burst` uses over 5 cores at its peak and about 7 in its first seconds, against a target of 3.4. Warm brokers use 1.4 to 2.0 cores at 40,000 messages/s, against 1.2.

The profile is flat. At 40,000/s, 15 s after the load began, the compilers take 25%, and context switches and wake-ups 17%. No Java method takes 1%.
At 600,000/s, compression takes 5%, `fdatasync` 5%, Ratis's zero-filling 2% and its CRC 1.4%. Collections pause for 8 to 16 ms, once for 24.

## Options

`limit --rates 40k/s,40k/s,40k/s,40k/s,600k/s`, two runs at a time on ten cores each, with real tweets. Cores are those of three brokers; each figure is one run.
The four runs of the default show the noise.

| Option | Busiest 5 s of the first step | Fourth step: mean cores | Its p99, ms | 600,000/s: mean cores |
|---|---|---|---|---|
| Default | 7.40, 6.23, 7.53, 7.58 | 1.80, 1.42, 1.70, 2.02 | 60 to 64 | 3.02, 2.84, 3.13, 3.31 |
| C2 only for the code that runs per message | 6.89 | 2.55 | 63 | 4.14 |
| C2 thresholds at about a quarter | 8.12 | 1.73 | 62 | 3.18 |
| `MaxInlineLevel=5 InlineSmallCode=500 FreqInlineSize=80` | 6.36, 6.67 | 1.78, 2.01 | 61, 62 | 3.18, 3.34 |
| Entries every 15 ms, commits announced within 18 | 6.03 | 1.47 | 80 | 2.63 |
| Preallocate 1 MiB of log | 7.09 | 1.67 | 61 | 3.25 |

With 600,000/s as the second step, while the compilers still work:

| Option | Busiest 5 s at 40,000/s | At 600,000/s |
|---|---|---|
| Default | 7.29, 7.49 | 4.94, 5.18 |
| `CICompilerCount=2` | 7.03, 6.93 | 4.99, 5.76 |
| The three inlining limits above | 6.91, 6.55 | 4.61, 4.62 |

## Verdicts

The guess that Netty and Ratis need no C2 was wrong: they run only a few hundred times a second, but cost 40% more without it.
A longer entry interval misses the latency target without reaching the CPU target.

Only the lower inlining limits gained: 10% to 16% in the first seconds, in three side-by-side pairs with the default, and nothing once warm.
**They are not the default**, because their effect on JSON encoding and on `burst` is unknown: the host was overloaded during those runs.

Class-data sharing and a warm-up before the first message were not tried. They could lower the first seconds only to the later peak, which was 5.3 cores in one `burst` on 20 cores.
