# Tuning the rivals

## Problem

The headline is a ratio, and a badly tuned rival improves it for free. At their defaults the four reactive
baselines miss the contract by tens to hundreds of millions of messages, which says little: nobody would run them
so on this workload. Each is therefore tuned on the very trace that it is scored on.

All figures are simulated core-seconds for the reference night, seed 1 unless stated, with the warm pool.

## The search

A faster reaction costs more until the minimum fleet is lowered with it, so changing one parameter at a time would
stall at once. The tuner bisects the minimum fleet for every setting of the other parameters, and abandons a
bisection when a missed run already costs as much as the best one. It descends from the defaults, and again from
the fastest-reacting setting.

To check it, 100 random settings per policy were each bisected too: half from the whole grid and half near the
tuner's answer, all perturbed off the grid.

| Policy | Tuner | Random search | Difference |
|---|---|---|---|
| `hpa` | 3,601,063 | 3,600,111 | 0.0% |
| `keda` | 3,600,553 | 3,521,772 | 2.2% |
| `knative` | 3,594,340 | 3,556,329 | 1.1% |
| `flink` | 3,638,901 | 3,598,173 | 1.1% |

The grids then gained the values that the random search had preferred (utilization 0.12, lag threshold 12, fleet
cap 0.95). The same check of `feedback` did not finish within its 25-minute timeout.

## What the tuned rivals look like

- None of them really autoscales. They hold 280 to 400 workers hot all night, because a 10 s ramp is over before a
  10 s resume. The hardest burst's shape sets that floor, so their cost varies more by seed than that of `signal`.
- The expected floor of `static` was 600. It holds with 491: the peak lasts seconds, and 1.8 s of queue absorbs it.
  `feedback` had no way to use that, so it gained `max_workers`.
- `oracle` is cheaper without the warm pool (1,028,336) than with it (1,190,004). Whoever knows the future can
  cold-start just in time.
- Tuning on the trace also finds luck. On seed 1005, `hpa` holds with a floor of only 162 and its default 300 s
  stabilization, and beats `feedback`. Such a run counts as a rival like any other.

## A faster search, rejected

Descending only from the better starting point, and trying only neighbouring values, cut a baseline's tuning from
about 120 s to about 50 s. On seed 1 it lost nothing: `knative` came out identical. On seed 1005 it tuned `hpa` to
3,276,943 where the full search finds 2.78 million. It would have flattered `signal`, so the slow search stays.

## Retuning after the controller changed

`feedback` shares the controller, which later began to follow slow rises, and the other rivals had been tuned on only 15
of the 20 held-out seeds. Either could have flattered `signal`, so all seven rivals were tuned again on seeds 1001 to
1020. The headline did not move: 43.2% of `static` and 75.0% of the cheapest rival. `feedback` is the cheapest on all
five added seeds.

Two sensitivity rows had been measured before `hedge_after_burst` became the default, and did move (seed 1001):

| Setting | Of `static` | Of tuned `feedback` |
|---|---|---|
| Rates spread over 1.7x | 35.9% to 40.9% | 71.8% to 81.8% |
| 20 s ramps only | 38.0% to 43.2% | 100.8% to 114.5% |
