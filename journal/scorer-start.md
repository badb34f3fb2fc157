# The CPU time of a scorer's start

A function instance has one core, which the compiler shares with the scorer. A new JVM gave its first 100 scores after about 1.5 CPU-seconds, ran at 40% of
its rate, and reached the full rate after about 6. A burst that needs a new instance is mostly over by then.

## Where the time went

C2 took ten times as long as C1. Two compilations of `SentimentModel.scoreText`, one of them for on-stack replacement, took 42% of C2's time,
because each inlines and vectorizes the LSTM's loops again. Before the first score, the English lexicon was parsed twice, through two regular expressions
for each entry, and 1,000 copies of one text were scored as a warm-up.

## Options

**One machine**, load average 60 to 250, one core, real tweets; the process's CPU time, with about 0.05 s for reading the texts. The scores were equal in all runs.
"Full rate" is the start of the first half second with 80% of the final rate. The first four rows were run together, three times.

| Version | First 100 scores, s | Full rate, s |
|---|---|---|
| Release 0.4's scorer | 1.51, 1.66, 1.87 | 6.0, 7.5, 7.5 |
| The lexicon parsed once, bulk reads, no warm-up on loading | 1.03, 1.13, 1.15 | 5.0, 6.5, 8.0 |
| Only the options in `minilm.options` | 0.89, 1.02, 1.06 | 1.5, 2.0, 2.0 |
| **Both** | **0.71, 0.86, 0.88** | **2.0, 2.0, 2.0** |
| Lower inlining limits and no on-stack replacement alone, one run | 1.57 | 2.5 |
| The same with `-Xbatch`, one run | 1.09 | 1.5 |
| No inlining of `Lstm` and no on-stack replacement, one run | 1.80 | 5.0 |
| C1 only, one run | 1.04 | never: a sixth of the rate |
| C2 only, one run | 2.55 | 4.0 |

The time to the full rate fell by over two thirds. **The time to the first score fell by 48% at the median, just short of half.** The final rate is unchanged within the noise.
`-Xbatch` was dropped, because it stops the scoring thread during each compilation, and gained nothing once the thresholds were raised.

The whole function, with its HTTP server and control texts, answered its first 100 texts after 0.84, 1.03 and 1.13 s. An archive for class data sharing gave
0.78, 1.03 and 1.27 s, so none is shipped.

The warm-up moved to where it costs no first score. A worker runs it during its cold start, and a function in its first call, if that is a warm-up call.
Workers do not use the options: their start is a small part of a machine's.
