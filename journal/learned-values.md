# Learned values that age, and demand that is not the producers' timing

## Problem

Each estimator had its own idea of forgetting: per sample, per burst, or per second with traffic. All three were wrong somewhere.

| Symptom | Cause | Now |
|---|---|---|
| One episode of slow resumes kept the fleet hot for good | A hot fleet resumes nothing, so no sample ever replaced the old ones | A 1 h half-life, and a probe every 30 s |
| A hanging tier was used again | A resume that never ends gave no delay, only a failure shared by all tiers | Three in a row set its tier's delay to 2 min |
| A backfill tripled the next night's cost | Rises aged only in seconds with traffic | A 1 h half-life by the wall clock |
| An idle day's trickle erased the peak | The trickle counted as traffic | A 28-day half-life; under 2% of the mean is ignored |
| A small burst undid a learned ramp | Every burst moved it a fifth of the way back | Only time does |

A separate health state for each tier was not built: as a delay, the hang is already saved, shown, aged, probed and reset. The plan
drops a tier that is slower than a later one.

Probes first stopped at 25% above the configured delay. The estimate then stayed at 13 s, which held 173 workers hot instead
of 53. They now stop at 1 s above it. A probe is one resume, so it cannot see a provider's limit on many at once: such a tier
is unlearned within minutes, and `resume` should be configured with that limit in mind.

## Pauses and flushes

A 2 s pause at a burst's plateau suspended 531 of 551 workers, and its end looked like an onset.

| Option | Result |
|---|---|
| Never shrink faster than a 10 s half-life | Not built. It leaves 87% after 2 s, and the return still looks like an onset. |
| Shrink to the highest load of the last seconds | Not built. About 0.1 points per second, in every decay. |
| Replace the rate by each flush cycle's mean | Steady, but it hides an onset for 1 s, and missed producers of which only 30% flush. |
| Remove only a flush that is due, and fill a sudden fall with the rate before it (kept) | 547 of 551 stay hot. No onset is delayed outside the second in which a flush is due. |

The end of a bot spike is also a sudden fall. Filling it would turn 5 s into a confirmed burst, so an unwarned rise under 7 s
is not held. A flush of 3 s of traffic must be scored at once, so 40,000/s then need about 140 hot workers. That is the
producers' cost, and no thrash.

A pause whose edges took 2 s passed that filter, and suspended 300 of 567 workers. A fall of 15% below the 2 s mean now holds the load
for up to 10 s. It does not fill the rate, because noise would then delay onsets.

`DipHold` and the filter's pause look redundant, and were kept apart. Only the filter spreads the producers' catch-up after a pause,
which would otherwise be an onset, and only the hold is safe on noise.

## A hang must not raise its tier's timeout

A hung resume was a 2 min sample of its tier's delay. The first one raised the timeout of all the others, which then counted as capacity
for 90 s or more. Live, a second burst two minutes later was 63% to 66% on time.

| Attempt | Result |
|---|---|
| Time out by the delay of the tier that overtook the resume | The live case held, but two unit tests failed. Nothing overtakes if all tiers hang. |
| A resume is also overdue after a cold start and twice its configured delay | The live case held once. By reading: the reserve could still be suspended into the tier, and an emptied tier was never probed. |
| Leave overdue workers out of the fleet, which launches their replacements after 17 s | Not built. A tier that is only slow would launch 370 workers. |
| Terminate a hanging tier's warm workers at once | Not built. Three hangs on one bad machine would remove the whole reserve for a minute. They are resumed instead, and healthy ones clear the verdict in one resume delay. |
| Hangs are counted, and three in a row set the delay to 2 min (kept) | The live case's second burst was 100% on time. `HangingTierTest` covers one, two and three tiers. |

Two faults of the kept design showed in that test. Probes lost a worker every 30 s while a replacement took 60 s, so a fleet of 16
peaked at 14; no probe now begins while a worker starts. And when all tiers hung, the replacements moved into a tier that had been empty,
and the second burst met 566 workers; a tier without a later resume now shares the verdict until its probes succeed.

An idle cluster at `min_workers` has no spare worker to probe with, so there only the half-life ends a verdict.
