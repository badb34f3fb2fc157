# Noise that looked like pauses

## The problem

The [filters for pauses and flushes](learned-values.md#pauses-and-flushes) took any fall of 30% for a pause, and filled it. They were tested only on smooth rates.
`MachineLossTest` then failed: its five matches of 100 messages/s, which vary by a quarter between intervals, were reported at 620/s for 500/s,
and three of them began a burst within 10 s. Filling the falls raised the rate and hid its noise, so the next ordinary peak was a significant rise.

The first guess was an overloaded machine, as the test first failed on one. It failed on an idle one too.

## The change

A fall counts only beyond a margin: ten times the lower tercile of the last 60 changes between intervals, about 4.3 standard deviations.
The load's hold uses half of that. Figures are `BurstTracker`'s mean load over the true rate, and its onsets in ten minutes, on 20 seeds of steady traffic.

| Deviation of an interval | No filter (0.2) | Filter without a margin | With the margin |
|---|---|---|---|
| Poisson, 10% | 1.00; 0.6 | 1.01; 0.6 | 1.00; 0.6 |
| Poisson, 26% | 1.00; 4.3 | 1.17; 12.0 | 1.01; 4.2 |
| Poisson, 58% | 1.01; 7.6 | 1.47; 22.1 | 1.01; 7.6 |
| Batches that shift between intervals, 26% | 1.00; 0.4 | 1.12; 11.0 | 1.00; 0.4 |

Two other measures of noise were rejected by reasoning. `RateDetector`'s is taken after the filter, which lowers it, and a Poisson model ignores batching.
Above a deviation of about a third, the margin exceeds the rate, which hid every pause until a [review](output-and-pause-review.md).

The test still failed, for two more reasons. The end of a one-interval spike counted as a pause at the mean of the last second, which included the spike:
92/s was filled to 132/s for 3 s. A quiet match is now filled with its 4 s mean. And the spikes were the recorder's own: its new probes of
used sequences carry 110 messages, which a broker that had not yet applied the sequence counted as demand, 560 to 600/s in all. They are now marked as reported.
