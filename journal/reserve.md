# The warm reserve

All figures are simulated at the reference parameters.

## Problem

A cold start takes 60 s and a peak can follow its warning by 30 s, so the ceiling must be covered before any
warning. At the warm price, 630 workers cost 491,000 core-seconds a night: a quarter of the bill.

## Size

| Reserve | Nights 1 to 10 held | Late per night | Of `static` |
|---|---|---|---|
| 105% of the ceiling (kept) | 10 | 0 | 37.6% |
| 100% | 10 | 14,406 | 37.0% |

At 100% nothing drains a backlog while the load is at the ceiling, and one failed worker at the peak causes
refusals. That slack is worth 0.6 points.

Measured worker rates fluctuate, and a decoy measures workers that were suspended. To keep a decoy from
causing a cold start, the reserve is refilled only below 97.5% of its target, and trimmed only after five
minutes above 110%.

## A capped warm pool

With 200 warm workers, 386 are missing.

| Option | Result |
|---|---|
| Keep them hot all night | Safe for any lead, at 474 billed cores or more (72% of `static`, by calculation). Available through `min_workers`. |
| Launch on an alert, terminate when it ends | Not built: each decoy would pay 386 cold starts. |
| Launch on an alert, hold five minutes per alert, up to 30 (kept) | `long-warning` holds in 20 of 20 seeds. `decoy-storm` launches 386 workers once, and costs 562,000 core-seconds against 533,000 with a full reserve. |

The hold accumulates because a fixed five minutes would release the workers just before the next decoy
whenever decoys are a little over six minutes apart. A warning just after a release still relaunches them:
the contract comes first.

## Release

`full_time` could release the reserve sooner than the 20-minute idle timeout, but a wrong event would then
remove cover for a minute. Only the absence of traffic, events and fixtures releases it, and missing digests
count as traffic.

## Superseded

A capped pool now keeps the remainder hot, and an idle cluster keeps a warm standby: see [planner.md](planner.md).
