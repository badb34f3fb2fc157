# Detectors

All figures are simulated. "Styled" traces come from a second generator (`StyledTrace`, in the simulator's
tests) that draws line rates, weights, vocabulary sizes, warning shapes and noise at random for each seed.

## Problem

With a 30 s lead and a 20 s ramp, the onset comes 10 s after the warning and a resume takes 10 s. The
deadline absorbs about 3 s of the ramp, so that is the whole detection budget. The words are unknown. A
trace line can stand for hundreds of identical messages, so message counts overstate the evidence.

## Design

| Question | Chosen | Not built, and why |
|---|---|---|
| Digest content | Distinct sampled texts with hash, weight and tokens | Token counts or a sketch cannot tell 200 copies from 200 fans, and do not give the share of messages with any surging token. |
| Statistic | Share of messages with any token that passes a G-test against the baseline | Per-token alarms miss a warning spread over 40 words. |
| Window | CUSUM, so a strong signal fires after few observations | A fixed window suits one line rate only. |
| Rate noise | Measured per window length | A Poisson model is wrong by the square root of the line weight. |

First version, detection delay of real text warnings:

| Traces | Warnings | Median | 90th percentile | Unexplained alerts |
|---|---|---|---|---|
| 20 reference nights | 163 | 1.9 s | 3.3 s | 0.8 per night |
| 60 styled traces | 135 | 1.5 s | 4.2 s | 3 in all |

## Wrong guess: the flagged share is the warning's share

Ordinary messages that share a common word with the surge are flagged too. A 5 s spam run read as 12 s above
6%, and passed as a warning. A better measure of repeated texts did not help (spam cost 59,000 core-seconds
a night before, on 10 seeds, and 62,000 after, on 20). The fix tests 500 stored baseline messages against
the current surging tokens and subtracts their share. By itself it cut spam to 27,000 and the night from
36.9% of `static` to 36.0%.

## Warnings hidden by the previous burst

`back-to-back` held in only 4 of 10 seeds. Ninety seconds after a peak, reactions still outnumber ordinary
messages up to six to one, so a 25% warning is 4% of the sample, often in the same words.

| Change | Result |
|---|---|
| Divide thresholds by the dilution, and test tokens against the preceding 20 s instead of 5 s | `back-to-back` 29 of 30 |
| Add a test for a step in an already high share; pause the baseline for 400 s after a burst, not 150 s (it had absorbed the burst's words in one night) | 100 of 100 random pairs of bursts 130 to 260 s apart |
| No text detection after a burst, for comparison | 8 of 10 reference nights hold instead of 10, at 36.6% instead of 37.6% |

The held-out seeds of `back-to-back` then gave 17 of 20. The next step was tuned on 50 other, harder pairs
(600,000/s first burst, 30 s half-life, warning 90 to 110 s after its peak), with 50 single bursts to price
false alarms:

| Variant | Pairs held | Single burst, core-seconds |
|---|---|---|
| Before | 44 | 120,000 |
| Relearn the chance rate of flags during the decay (the expected cause) | 44 | 120,000 |
| And dilution capped at 12, not 6 | 45 | 120,000 |
| And token threshold 8, 4.5 or 3.5, not 6 | 37, 45, 46 | 120,000, 121,000, 125,000 |
| Threshold 6, firing at half the CUSUM sum (kept) | 46 | 121,000 |

The held-out seeds now give 18 of 20; they prompted the change, so that figure is not fully independent.
One of reference nights 1 to 60 (seed 27) failed this way before this last step. Detection alone therefore
does not hold the contract, and `hedge_after_burst` is on. It hedges until 80 s after the match's rate falls
below a multiple of its baseline:

| Multiple | Nights 1 to 10, of `static` | Seed 27 | `back-to-back` | Hard pairs |
|---|---|---|---|---|
| Off | 37.9% | failed | 18 of 20 | 46 of 50 |
| 2 | 45.0% | held | 20 of 20 | not run |
| 4 (kept) | 43.7% | held | 20 of 20 | 50 of 50 |

## Each signal by itself

Reference nights 1 to 10, without `hedge_after_burst`:

| Signals | Held | Of `static` |
|---|---|---|
| All | 10 | 37.6% |
| Without sentiment | 10 | 37.6% |
| Without keyword velocity | 2 | 33.9% |
| Without events | 0 | 34.1% |

Sentiment gains nothing here: a swing is made of words, and the keyword detector sees them too. It stays on
for swings spread over too many words to surge, and costs 0.2%.

## What still fails

Styled seeds 1 to 100 hold in 98, but fresh seeds 1001 to 1050 in only 45. All five failures have about 25
lines a second per match, the minimum lead and a baseline under 75 s old; four have a warning that starts at
8% to 12%. A third generator's 22 traces hold in 19. Its failures are warnings of 4% at 333 lines/s per
match, 10% at 20 lines/s, and 20% at 7 lines/s.

On real tweets (Manchester City against Newcastle), topics shift all the time. The text detectors raise
that trace's cost to 44% of `static`; the two real traces without text cost 24%.

# Second version

This supersedes the sections above on hidden warnings and `hedge_after_burst`, which is removed.

## Problem and method

Real text kept a match in alert for 38% to 62% of the time, and the blind hedge after each burst cost 5.8 points
of `static`. Variants were compared on cached digests of about 230 match-hours, without events or a fleet, which
takes 20 s. The sets are those of [docs/signals.md](../docs/signals.md), and a throwaway generator with fixed
phrases whose reactions decay in three different ways. "Hard pairs" are `back-to-back` seeds with a warning under
18% after a half-life over 24 s. All of them were tuned on. "Before" is the first version's detectors; on generated
text it already had the new tokenizer, which by itself moved no real trace by more than 0.2 points.

| Set | Before | After |
|---|---|---|
| Time in alert: Atletico, Leicester, Liverpool, Manchester City, live chat | 51%, 62%, 38%, 40%, 58% | 2%, 6%, 6%, 0%, 13% |
| Their firings per hour | 14 to 27 | 0 to 4.4 |
| Shuffled texts at one weighted line a second, firings per hour | 68 | 0 |
| Missed 40 to 130 s after a burst | 11 of 200 | 5 |
| Hard pairs missed or late | 44 of 120 | 1 |
| Weak and brief warnings missed; the same in a burst's tail | 2 and 1 of 100 | 0 and 4 |
| Styled warnings late | 6 of 87 | 3 |
| Sentiment-only warnings in rated tweets missed | 22 of 60 | 10 |
| Warnings inserted into real traces missed | 6 of 60 | 26 |
| Seconds in alert per near miss, spam run, off-topic decoy, mood drift | 47, 17, 28, 26 | 16, 0, 32, 25 |

Each change by itself, measured by removing it from the final version:

| Removed | Effect |
|---|---|
| Margin from the noise floor | Mean time in alert on real traces 5% to 25%; inserted warnings missed 26 to 6 |
| CUSUM leak of 0.5 per second | 5% to 12% |
| One observation for a line that spans intervals | 5% to 7%; shuffled lines fire 13 times an hour |
| Repost filter | No change on real traces; spam 0 s to 9 s |
| Test for more reactions than predicted | Missed after a burst 5 to 13 |

The margin is a real trade-off. It won because in the recorded traces no keyword firing led a burst.

## Wrong guess: real text drifts

Two measures were built to tell drifting text from stationary text with decoys, so that only the first would lose
sensitivity. Both failed.

| Measure | Real traces | Generated nights |
|---|---|---|
| Share flagged by tokens that surged before the message arrived, 30th percentile | Under 0.3% most of the time | 0% |
| Clustering of each token's occurrences in time, median excess | -0.3% to 1.5% | 0% |

Between incidents, real text is nearly stationary. Its firings are real shots, fouls and goals in 15% to 35% of the
messages, about four an hour, and nothing in the text separates them from a warning. The noise floor that is used is
high on these traces mostly because they are sparse and varied. No recording at thousands of messages a second was
available, so the false-alarm rate there is unmeasured; `calibrate` disables a signal that proves useless.

A budget of false alarms was not built: one that tolerates a decoy storm is above the real traces' rate. Ignoring
firings on noisy text once the rate has risen by 30% helped one trace of five (5.6% to 3.5%), and was dropped.

## Warnings amid reactions

Tokens are tested against a mixture of the baseline and the burst's own texts. A naive Bayes classifier gives the
mixture's weight, so the rate need not.

| Step | Missed of 200 | False alarms per hour around one burst |
|---|---|---|
| Plain naive Bayes; the baseline learns the texts classified as ordinary | 30 | 15.7 |
| Ordinary words do not count against a reaction; the background spans 30 s, not 5 s; no sentiment amid reactions | 7 | 2.5 |
| The baseline is frozen until the decay ends (learning from the classifier's output had raised its false positives) | 6 | 2.1 |
| The prediction falls no faster than the added rate, and to at least 55% | 6 | 0.3 |
| Less leak, and up to 1.6 times the sensitivity, while diluted | 5 | 0.6 |

Without the bound on the prediction, reactions that fade faster than the rate fired 20 times an hour. The last step took
the hard pairs from 10 to 1 (the leak alone: 5). A longer recent window and a lower token threshold gained nothing.
Most remaining misses come at 4 to 14 times the baseline rate, where a warning is 1% to 3% of the sample.

## Confirmation

Raising the one duration from 4 s to 6 s cut near misses from 50 s to 16 s, and dismissed 6 of 100 weak real warnings.
Six reference nights had shown no miss; only a set of the weakest warnings did. Separate tests for width (6 s near the
signal's own peak) and size (3 s above 10%) gave 19 s and none.

## Many matches

The first 64 matches kept their entries for ever, and all matches had equal shares of the 400 samples, so a large
match among 70 silent ones had 6 texts per digest. Entries now go by recent count, with a factor of 2 against churn, and
samples by the square root of the count.

## Explicit states

`TextSignals` kept its state in a flag and two counters, from which each rule derived its own condition. `TopicState` now names the six states, and `DetectorParameters` holds the constants of the full detectors.
To show that nothing changed, every decision of 24 simulated nights was hashed before and after: its actions, its inputs, and each match's rates, strengths, shares and firings at full precision.
The nights were [eight each](cost-results.md#the-same-nights-in-both-builds) of the reference night, real traces and text-only warnings, and all 24 hashes are equal. No rule was removed, because no ablation was run.
