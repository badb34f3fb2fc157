# Calibration

All figures are simulated, in % of `static`, on tuning seeds. Three training nights unless stated.

## Problem

The defaults cover the worst specified burst. Most traffic needs less, and some needs something else: on real traces
nearly no burst has a warning. A rival tuned on earlier nights has that information.

## Measure, then search one setting

A search over all settings for the cheapest that holds was not used. That is how rivals are tuned, and they then hold
8 to 15 of 20 new nights: the largest of 36 bursts is exceeded by about 6 of the next 240. So each limit is measured and
extrapolated, and only the cover for unexplained rises is bisected.

Bursts are found as rises from a trough. On three reference nights that finds 37 of 37, with onsets within 2 s. The
report's rule, twice the median, would merge a burst with the previous one's decay.

| Traffic | Defaults | Calibrated | What changed |
|---|---|---|---|
| Reference, the training nights | 36.7 | 35.2 | No `var_review`, no sentiment |
| 20 s ramps, the training nights | 37.0 | 29.8 | The same, and `min_ramp` 33 s |
| Second generator, sustained warnings, 8 new nights | 37.5 | 35.2, all held | `max_silence` 7.5 s |
| The same, rising warnings | 40.9 | 35.0, all held | `max_silence` 7.5 s |
| The same, strong and fading warnings | 46.6 | 42.0, all held | Shares doubled, `max_silence` 53 s |
| 20 s ramps without texts or events, 10 new nights | 36.8, none held | 42.6, all held | `feedback`, `standing_hedge` 0.4 |

The first five rows were measured with the additive margin below.

## Real traces

Each cover on the eight traces, with `feedback` and the full reserve, at the least value tried that holds them all:
`unwarned_rise` 31.7, `standing_hedge` 32.0, `min_workers` 31.8. `headroom` 2 missed two at 35.2. The baseline `hedged`
costs 34.0, so no cover alone saves 15%. The reserve does: no trace peaks above 250,000/s, and 400 workers in place of
630 save 4 points. `max_workers` would refuse a larger night for ever, so the reserve follows `max_peak`, with cold starts
beyond it.

| Margin on the cover, each trace left out in turn | Held | Cost |
|---|---|---|
| 5% plus 30% over the number of nights; any fit that saves 1% wins | 6 of 8 | 27.0 |
| Larger where one night stands out; a fit must save 3%; Pareto margin on the peak (kept) | 7 of 8 | 27.9 |

The second rule was chosen after seeing the first row, so its result is not independent. The trace that still misses is
the one with bot spikes: without it, a fixed `min_workers` looks cheapest.

## Margins on limits

The first margin was twice the mean excess of the four largest values over the fifth. On `real-shapes`, whose ramps vary
by a factor of 18, it chose `min_ramp` 18 s and missed 2 of 8 nights. The same on logarithms chose 11.8 s and missed 1
of 10, for 1.2% more cost. A ramp or lead within 25% of the configured one is now left alone.

## Not calibrated

`alert_hedge` is never lowered, because three nights often lack the worst ramp shape. `headroom` and `reserve_headroom`
stay, because they cover slow and failed workers, of which a trace says nothing. Rivals tune both away. Where signals
are worth nothing, a rival tuned with hindsight on the scored nights is therefore cheaper: about 2 points on 20 s ramps.
With a 2 s or a 36 s resume the best fit saved only 2.1% and 1.5%, by disabling text signals; the 3% rule rejects both.

## Safe by default

Release 0.2's calibration chose the cheapest fit to the recorded nights. On unseen real traces that raised the cost from 33.2% to
36.6% and held no more. It also cut the reserve below the ceiling, and three nights without a burst disabled every signal.

| Option | Result |
|---|---|
| Repeat the whole search without each night | Not built: N + 1 calibrations. |
| Refit only the winning method without each night, and fall back to the next (kept) | About one more run per night, because most folds give the same settings and are cached. The choice of method has seen every night, so the result is slightly optimistic. |
| Lower a cover where the nights allow it | Removed. The hardest night is by definition not among the others. |
| The candidates "events only" and `policy: feedback` | Removed. On the real traces `feedback` won the validation by 3.7%, although every one of four goals had announced a burst. The first large goal would have been missed. Only a signal's own record disables it. |
| The "brief signals" candidate | Removed with its second pass over the warnings. |

Counts were cached for every night, 40 MiB each. They are now read again for each run: 30 nights fit in a 128 MiB heap.

Trained rivals used to get no margin, and `hedged` held 25 of 40 reference nights. With calibration's least margins it holds 38.

## Leads outside the recorded range

After recorded leads of about 55 s, leads of 30 s and 85 s got 93% to 95%. The same narrowing is why the reference night gained nothing.
Fitted to seeds 7091 and 7092, it set `max_silence` to 45 s and `max_ramp` to 19 s. One of the three held-out nights then missed, which
rejected the only candidate, and with it the 6.6% from disabling `var_review` and sentiment.

| Option | Result |
|---|---|
| Never narrow a lead | With EC2's limits, `real-shapes` saves 18% instead of 34%, and costs about 74. |
| Narrow only on request, except the shortest lead where no resume can meet it (kept) | The reference night's fit is accepted. `real-shapes` costs 59.0 on eight nights, against 58.2 with a shorter `max_lead` too. |
| A second candidate that narrows no time at all (kept) | A rejected ramp no longer takes the choice of signals with it. It costs one more run per night if the two differ. |
| Also allow `max_silence` where 16 or more warnings all last until their onset (kept) | It does not depend on the lead there, and saves about 22% on `independent-night`. |

Both exceptions are real risks, which `calibrate` prints: a burst that begins sooner than the recorded ones with a 20 s resume, and
the first text warning that fades.

On two nights of `independent-night` (of seeds 1091 to 1093), every burst also had an event. That fit disabled keywords, and missed
the third night. Only sentiment can now be redundant; keywords are disabled only if they preceded at most a quarter of the bursts.
Exempting them from redundancy alone was not enough: under a quarter of their firings were hits, so they also counted as unrelated.

`min_ramp` also stays at or below the shortest recorded rise. Three linear 10 s ramps used to measure as 18 s, which a concave 10 s ramp exceeds.

With training seeds 9091 to 9093, `real-shapes` with EC2's limits cost 71.9 instead of 59. Sentiment had fired five times, too rarely to be
disabled, and any text signal makes the plan allow 3 s for detection. It is now disabled together with keywords, unless a burst needed it.
With training seeds 9291 to 9293, it then cost 59.3 on 20 nights.
