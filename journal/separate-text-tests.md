# Separate tests for each kind of text evidence

All figures are simulated. This continues [pooled-detector.md](pooled-detector.md).

## Problem and method

The search failed 15 of 1,000 bursts. To get more failures, 240 search nights were forced to text warnings at 50 or 100 texts a second,
and their digests were replayed through the forecaster alone. A **miss** is a burst whose own match was not alerted for the 7 s before
its onset; 14 of 23 misses also failed the contract in one full run. **Hedge** is the time in an alert, weighted by its age and the load.

The pooled test missed 41 of the 960. Traces of the misses showed these causes:

| Cause | Change |
|---|---|
| A token needed two occurrences to get a weight, so 300 new words took 12 s or more. | A test of tokens that the reference lacks and any recent text has. Leave-one-out counts give its expected rate. |
| A chance excess of a common feature took most of the pooled weight. | Six tests, one for each subset of the features. |
| In a tail, a word that reactions had diluted had to exceed its undiluted share. | The reference is diluted too. |
| A small rise raised the "ordinary" rate, so the tail seemed over and its reactions entered the baseline. | That rate is frozen once a topic fires. |
| 30% of new words collided with a baseline token. | 65,536 features. Weights are computed on demand, so a match needs no more memory. |

## Steps

Each row adds to the one above. Rows with a star ran only on about 40 nights that had missed before, which overstates a gain.

| Change | Misses | Hedge on the nights run |
|---|---|---|
| None | 41 | 32.5% |
| Diluted reference alone | 42 | 33.1% |
| Separate tests | 28 | 35.9% |
| Strong sentiment only, more features, a longer context lag, one warning for each incident* | 23 | 35.8% |
| Unseen tokens by leave-one-out, instead of one flag* | 14 | 36.5% |
| Frozen ordinary rate; frequent tokens from 1%* | 13 | 37.1% |
| No exemption for diffuse topics, no restart of long firings, no extra sensitivity in tails | 16 | 30.3% |
| The leak from 0.1 to 0.04 | 11 | 32.2% |

The product has a leak of 0.06, two sentiment levels, and two margins against false firings that unit tests found. Its last
replay, before the second margin, missed 13* at 29.5%.

Not kept:

- A threshold of 5 instead of 6 gained as much as the smaller leak, for more alerts (32.7%).
- Ending a firing at 30% of its peak, a slower prediction of the tail, and no noise floor for sentiment gained nothing.
- A tolerance for noisy shares gained two misses, and raised the alert time of brief decoys from 17 s to 41 s.

## A warning during a warned burst

Texts that begin with a rise are taken for its reactions. Twelve traces had a warned rise of 200,000/s or 400,000/s over 15 s, and new
words in 25% of the texts for 12 s, from 0 to 30 s after its onset. A second burst followed. **All twelve failed**: the test against the
context began 24 s after the peak. It now tests tokens as soon as the context consists of reactions, and ten hold.

Both failures begin in the first 5 s of the larger rise, where a warning cannot be told from reactions. Hedging after every rise below
half of the ceiling covers more of that case, but reference night 2001 then costs 40.5% of `static`, above its test's bound of 40%.
The limit is now a third of the ceiling (39.6%), up from a quarter. It was again chosen on that night; 0.4 costs 40.1%.

## False alerts on real traces: not solved

Their alerts are real topics, such as a substitution, in 15% to 40% of the texts. They look like warnings. Without any alert the traces
cost 35.4%, already above the target. As a check, new words were added to 35% of their texts, 71 times:

| Variant | Mean hedge on five traces | Added warnings missed |
|---|---|---|
| Pooled test | 28.7% | 15 |
| A noise floor from the unseen tokens | 44.8% | 11 |
| From the frequent tokens, leak 0.1 | 17.6% | 21 |
| Leak 0.04 | 30.6% | 20 |
| Leak 0.06 (nearly the product) | 24.8% | 22 |
| A leak that grows with the noise floor | 24.8% | 29 |

All misses are in the three traces with only a few texts a second. **There the new tests are less sensitive than the pooled one.**

## Results

| Target | Result |
|---|---|
| At most 1 failed burst in 500 on new seeds | **Missed**: 5 of 608 (seeds 5001 to 5152, tweets that the search had not used). The run was planned for 250 seeds, and stopped for lack of time. On the first 148 bursts, the pooled test failed 3 and these tests 1. |
| Fewer lines and constants than in 0.2 | **Missed**: 7,425 lines and 233 constants, against 6,871 and 233. |

Four of the five failures had a small rise drawn as their distraction, which was not diagnosed. The failures with warnings of 8% fell from
15 to 13 of 96, in four forms. Weaker and stronger shares, and the sentiment form, were not run again.
