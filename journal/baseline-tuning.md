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

## Equal information

The above is superseded as the headline. A rival that is tuned on the night that it is scored on knows that night's hardest
burst, and `signal` did not. `backtest` fits both to the same earlier nights and scores them on others. Hindsight remains as
its third comparison.

A rival tuned on three nights has no margin, and misses 3 to 13 of 20 later ones. That would be an easy win, so `backtest`
also finds the cheapest one setting that holds the scored nights. The margin turns out to be cheap (trained on seeds 1021 to
1023, scored on 1001 to 1020, % of `static`):

| | `hedged` | `keda` | `hpa` | `knative` | `flink` | `schedule` | `static` |
|---|---|---|---|---|---|---|---|
| Trained; nights held of 20 | 65.5; 17 | 70.3; 16 | 71.3; 15 | 71.2; 15 | 72.0; 7 | 78.2; 7 | 80.5; 7 |
| Holding all 20 | 65.8 | 71.1 | 72.1 | 72.1 | 72.4 | 85.7 | 88.2 |

Running every setting on every night would take 23 times as long as one night. Instead a setting stops at its first miss,
the night that it missed moves to the front, and the descent uses the first three nights only. Each parameter's result is then
bisected on all nights. The table took 17 core-minutes.

## A fixed rival

`feedback` shares the production controller, so it changes whenever that does. `hedged` re-implements release 0.1's `feedback`
as a baseline. With `standing_hedge` 0.25 it holds the same eight real traces, and costs 0.0% to 0.2% less on each. On
reference night 1 it costs 0.5%, 0.1% and 0.03% more at hedges of 0, 0.25 and 1. The difference at the first two, which both
miss that night, is that it queues where the original refused.

## Rivals with tiers

Each tier but the slowest adds a parameter with 21 values, and five rivals on three tiers took 57 core-minutes. Ending a
parameter's search after three worse values was rejected: it left `hedged` on the frozen tier alone, at 37.9% against 37.5%, and
failed the test that a rival mixes tiers. Even the full search finds only local optima here. On the 20 scored nights it found a
setting at 36.7%, which is cheaper than its answer for the three training nights. Comparisons use the cheaper one.
