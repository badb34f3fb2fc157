# Text warnings on dense streams

All figures are simulated, on tuning data. This continues [detectors.md](detectors.md).

## Problem and method

The detectors were tuned on at most a few hundred sampled texts a second; the reference night yields 110 per match.
Three brokers sample about 450 from a stream of distinct texts. A throwaway generator sent one such match, at a constant
rate, through the samplers and the alert logic. Each form has 48 warnings: 7%, 12%, 20% or 35% of the messages, as a
pulse, a fade, a rise over 10 to 40 s or a plateau, 80 to 140 s into the match. A warning is missed unless its alert is
open for the last 6.5 s before the onset.

| Form | Missed before | Missed with the changes |
|---|---|---|
| Ten new words | 9 | 9 |
| 300 new words | 28 | 24 |
| Five words that 15% of ordinary messages use | 36 | 26 |
| 40 words that 10% use | 33 | 33 |
| Sentiment alone | 40 | 36 |
| Heavy tail of 200,000 words | 1 | 7 |
| Slow drift | 5 | 5 |
| Fast drift | 40 | 14 |
| Fast drift, 150 texts a second | 28 | 9 |
| All 432 | 220 | 163 |

With one broker and at most 150 texts a second (12 forms, shares of 4% to 25%), release 0.1 missed 722 of 960 and the
second version 690. Only on fast drift was the second version clearly worse: 56 of 80 against 45.

## Changes

Each change targets one form, and its effect is read from that form. Only the minimum share was also added by itself.

| Cause | Change | Effect |
|---|---|---|
| Drift raised every threshold by up to 25%, at any sample size | The margin shrinks with the sample, by a factor of at most 4 | Fast drift: 40 missed before; 29, 16, 14 and 7 with a limit of 2, 3, 4 and none |
| Rare tokens recur by chance in a large sample | A token needs 0.15% of the messages | Heavy tail: false alerts from 12.5% of the first 400 s to 0%. More weak warnings are missed, because chance tokens had added to their share. |
| A common word had to double | 1.3 times suffices at a log-likelihood of 7 | Five common words: 36 to 26 |
| Hundreds of new words repeat too rarely | Tokens that the baseline lacks count as one group | 300 new words: 28 to 24 |
| The sentiment baseline spanned 8,000 texts, or 18 s | It spans at least two minutes | Sentiment alone: 40 to 36 |

## Cost

| Variant | Reference nights 1001 to 1040, of `static` (all hold) | Seconds in alert per text decoy |
|---|---|---|
| Before | 35.91% | 25.0 |
| All but the minimum share, at any density | 36.08% | 29.1 |
| All; the group only above 250 texts a second | 36.00% | 24.5, with the group off |
| The ratio of 1.3 also only there | 35.99% | 25.0, with both off |

Capping the CUSUM at 1.25 times its threshold, not 1.5, took 29.1 s per decoy to 25.1 s. It was not kept, because its
effect on weak real warnings was not measured.

## Decision

The changes are not in the product. They miss fewer warnings, but the reference night's cost has no room under its
target of 36%. The last variant is the commit "Detect more forms of text warning on dense streams", with its tests; the
next commit reverts it.

## What fails even with the changes

- Warnings of 4% to 7% are mostly missed, or dismissed once they stop. The reference night's decoys have the same size.
- Warnings in common words or in hundreds of words need 20% to 35% of the messages. A sentiment shift alone needs about
  35%, because `min_sentiment_swing` is 0.1.
- Measured before the changes: at 20 distinct lines a second a warning needs about 25%; at 8 lines, 12 of 20 such
  warnings are missed.
- Fast drift fires in a match's first 40 s, before the noise floor is known. That alert takes 35% of the first 400 s,
  against 27% before.

Afterwards, the reverted change was scored once on the independent generator (seeds 2101 to 2120). It held 15 of 20 nights at 45.0% of
`static`, as main does, so it stays reverted.
