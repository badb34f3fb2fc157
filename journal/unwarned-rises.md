# Cover for rises without a warning

Simulated on eight public traces, smoothed over 10 s and scaled to a median of 40,000/s, which were also the tuning set.
Costs are % of `static`.

## Problem

Most real rises have no usable warning. In release 0.1, `signal` held 4 of the 8 traces. `feedback` with
`standing_hedge=0.25` held all 8 at 34.0, but that hedge adds 5 points to a synthetic night, where it is never used.

## What predicts a rise

Past rises alone cannot: a trace's first large rise is often several times anything before it. But real traces are
volatile all night. The measure is the median relative second difference of 5 s means at a lag of 10 s, less the part
that independent noise explains.

| Stream | Volatility |
|---|---|
| The real traces, median of each | 0.06 to 0.2 |
| Independent noise of 1% to 11% per second | About 0 |
| Autoregressive noise of 3% to 10% | 0.02 to 0.04 |

The cover grows linearly from 0.025 to 0.08. Much of the traces' volatility is sampling noise of sparse sources. A true
40,000/s stream may be smoother, and is then covered only after its first unwarned rise.

## Options

With `policy=feedback`, so that alerts do not interfere. Cells give traces held and mean cost, by covered rise in 10 s.
Each row after the second changes the second in one way.

| Variant | 120,000/s | 160,000/s |
|---|---|---|
| Rise as a multiple of the running mean | 4, 30.0 | 6, 33.0 |
| Rise as a share of the ceiling, bounded by the mean (kept) | 5, 29.4 | 7, 32.0 |
| Cover above the 1 s rate, not the 6 s mean | 5, 29.5 | 8, 32.1 |
| Cover above the extrapolated trend (kept) | 7, 29.8 | 8, 32.6 |
| Cover above twice the trend | 7, 30.3 | 8, 33.0 |
| Onsets at 3.5 standard deviations outside alerts too, not 6 (kept) | 6, 29.2 | 8, 32.0 |
| That, and onsets from 0.5% of the ceiling, not 1.5% | 7, 29.3 | 8, 32.1 |

The running mean was the wrong scale: it is lowest just before the first goal, and highest after it.

| `unwarned_rise`, with `signal` | Held | Mean | Worst trace |
|---|---|---|---|
| 0 | 3 | 26.3 | 32.1 |
| 0.20 | 7 | 31.1 | 36.1 |
| 0.22 | 8 | 31.9 | 36.9 |
| 0.25 (default) | 8 | 33.2 | 38.0 |
| 0.27 | 8 | 34.0 | 38.7 |

On 13 reference nights the cover costs less than 0.01 points.

## Limits

With 6 s smoothing and a median of 50,000/s, the defaults hold 5 traces and 0.1's standing hedge 6. Both miss a bot spike
and a logger's stall. The third miss is a rise of 60% in a trace's first 9 s. An estimate from the first seconds was added
for it: it orders the cover after 5 s instead of 45 s, which is still too late there. Starting every controller with the
cover was not tried.

One observed rise counts only up to `unwarned_rise`. Otherwise a single bot spike to the ceiling would hold the full
hedge for an hour.
