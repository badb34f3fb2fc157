# Results on traffic that nothing was tuned on

## Problem

Release 0.1's cost figures came from the generator that its detectors were developed on. The planner and detectors that replaced
them were tuned on seeds 1001 to 1040, so those seeds could not judge them either.

## Method

`independent-night` was model-written from the requirements and the trace format alone, before its author had read any detector or
the first generator. Its output has not changed since its first commit. `signal` first ran on it after the defaults were frozen.
Seeds 2091 to 2140 were likewise reserved. All figures are simulated, in % of `static`; docs/cost.md has the full tables.

## Targets

| Target | Result | Met |
|---|---|---|
| Reference night: 40 of 40, at most 36% | 40 at 36.1 (about 35.8 on the tuning seeds) | No, by 0.1 |
| At most 55% of the cheapest rival that holds them all | 53.6% | Yes |
| No scenario holds less often than in 0.1 | All 22 of the first generator: 20 of 20, as before | Yes |
| No generator holds less often | `independent-night`: 15 of 20 at 45.0; 0.1 holds 17 at 45.0 | No |
| Real traces: seven hold, at no more than `hedged`'s 34.0 | 8 at 33.2; not held out | Yes |
| Calibrated on the other seven: 15% below that | 7 at 28.0, 18% below | Yes |
| Calibrated, no dearer than a trained rival that holds as often | Only `hpa` on `independent-night` holds as often: 19 at 64.7, against 18 at 55.1 | Yes, but see below |
| 20 s ramps, calibrated: at most 32% | 29.7 | Yes |
| Pool of 200: 20 of 20 | 20, at 73.8 | Yes |
| Three tiers: at most 29% | 19 of 20 at 29.2; calibrated, 19 at 28.4 | No |

## What the table hides

- The comparison with trained rivals is nearly vacuous, because they almost never hold as often. Against a rival's one setting for all
  scored nights, `signal` loses with a 2 s or 36 s resume, with a small pool or none, and on the real traces, by 1.6 to 6.5 points. That
  setting is chosen with hindsight, and it has no margin.
- `feedback` was not tuned, because a run takes ten times as long as a baseline's. Three settings near `hedged`'s best held 30 to 39 of
  the 40 reference nights at 65.7 to 67.6. `flink` and `static` were tuned only on seeds 1001 to 1020, where they were dearer than `hedged`.
- The reference night fell from 0.1's 43.8 to 36.2 on seeds 2101 to 2120, and none of that gain appears on `independent-night`. All five
  misses there (seeds 2106, 2115, 2116, 2117, 2120) are text-only warnings that opened no lasting alert. Those warnings grow gradually,
  in phrases that also occur in ordinary chatter. Release 0.1 misses 2101, 2107 and 2117. Twenty nights cannot separate 15 from 17,
  but they do show that neither is 20. A detector change that uses this paragraph needs a new held-out generator.
- `bot-spike` is the one scenario that became dearer: 42.8 against 38.1.
- With three tiers, seed 2120 misses its hardest burst, a 10 s ramp to the ceiling, although the warning was seen. The frozen tier gave
  384 hot workers within 2 s, and 317,000 messages were refused before the 10 s tier arrived. One tier holds that burst. The cause was in admission, not in the tier mix that was first suspected.
  288,000 of those refusals came in the second in which the slow tier arrived: the gate added the new capacity to backlog growth that it had
  measured under the old one, predicted an overflow, and shortened its queue. With arrivals counted against the capacity of their own time, that
  night refuses 29,000 messages and holds. Seeds 2101 to 2140 then hold 40 of 40 at 29.01 with three tiers, and at an unchanged 36.1 with one.
  Seed 2120 is therefore no longer held out. Apart from those and the three-tier and independent rows, the tables predate this fix.
- Calibrating on the scored night itself (35.4) is dearer than calibrating on seed 2091 alone (34.5), on the same ten nights.
