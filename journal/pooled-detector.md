# One pooled text detector

All figures are simulated, with a failover in every burst. [Separate tests](separate-text-tests.md) replaced this detector, and compare with it.

## Problem

Release 0.2 missed 10 of 60 `independent-night` seeds. It tested each token alone on about 200 texts, and its baseline
absorbed a warning after 4 s. Its special cases cancelled real warnings: 60% of fans typing "GOAL" fired nothing.

## Options

A prototype measured each change by itself, on 191 warnings.

| Change | Missed | Time in a text alert |
|---|---|---|
| None | 53 | 41% |
| Confirm every firing | 45 | 48% |
| Fire at 40% of the evidence | 38 | 45% |
| A baseline that lags by 40 s | 27 | 44% |
| A window of 12 s | 59 | 41% |
| A pooled test with fixes for burst tails; also with positive and negative texts | 9; 5 | 40% |

The pooled test won (ddcb54ec). Weights are fitted to past texts and tested on later ones, so a token selected by chance
adds no evidence. The same test against the recent context replaces the reaction model and the renewal rule. No record
of the tuning of its constants survives.

## What the search and a review found

`headstart search --seeds 1-125`, with real tweets, failed 7 of 500 bursts; five warnings were spread over 300 words.
A review constructed further misses. The fixes are in 2aa3eb5e. Costs are in % of `static` on reference seeds 1001 and
1002, and as the change in core-seconds on five real traces.

| Change, by itself | Gain | Reference | Real traces |
|---|---|---|---|
| None | | 43.0, 43.3 | |
| A topic of mostly rare tokens is confirmed by duration | Search seeds 77, 89 and 95 hold (measured together with the next three rows) | 43.3, 44.3 | 0% |
| Brief firings in succession add up | 40% for 4 s in every 12 s | 43.0, 43.3 | 0% to 1.5% |
| Reposts with a keyword count | "RT @club: GOAL" | 44.6, 44.9 (with the next row) | -0.7% to 1.9% |
| Keywords are also tested without the noise floor | 30% "GOAL" in a real live chat | | 0% to 1.9% |
| Only a final burst deletes the firings that began with it | A warning that begins with a small rise in an older alert | 44.3, 44.7 | Not run |
| A text without tokens is its own feature | 40% "!!!" | In every row | In every row |
| All, with the two corrections below | | 44.3, 45.7 | Not run |

Two first attempts were wrong:

- Every topic consists of rare tokens in its first second, so a 6% topic was marked as strong. The exemption now applies
  only once the duration is reached.
- Counting every repost with a keyword cost 1.6 points, probably through link spam. With a link, only two words may
  accompany it.

All fixes were kept, because holding comes before cost.

## Results

| Target | Result |
|---|---|
| At most 1 failed burst in 500 on new seeds | **Missed**: 15 of 1,000 (seeds 2001 to 2250, other tweets). That is no better than 7 of 500 before the fixes, though the two were not run on the same seeds. |
| The reference night at 40% of `static` | **Missed** on the two seeds above, also before the fixes. |
| No false alert in a tail of real tweets | Nearly: of 12 tails of 420 s (three sets of tweets, two backgrounds, 96 and 480 texts a second), nine had none, and the others 6, 6 and 35 s. |
| The controller keeps up with 64 matches | A decision, due every 250 ms, takes 17 ms of CPU at the median and 28 ms at most, with 1,150 real tweets from three digests. One run, without bursts, on a busy machine. |
| Fewer lines and constants than in 0.2 | The `signal` package went from 1,930 lines and 89 constants to 1,800 and 71. The module went from 6,871 and 233 to 7,331 and 231: **missed** for lines. |

On the eight real traces, the pooled detector raised the cost from 33.2% to 43.8% of `static`, measured together with the
other changes since 0.2. Those with text spend 11% to 56% of the time in a keyword alert.

## What remains

Of the 15 failures, 13 began in an earlier burst's tail, and 12 had at most 100 texts a second. In a tail only the test
against the context may fire. Its reference is small and lags by only 6 to 30 s, which is the probable cause.
Confirming nearly every firing (`min_warning_duration: 0s`, `warning_share: 1%`) repairs only 4 of the first 11.

These constructed cases still fail, with 93% to 96% on time:

- 60% for 5 s, and 8% for 35 s followed by 25 s of silence. Decoys look the same.
- A 12 s warning that begins 2 s after a peak.
- A warning in a match of 300/s beside one of 40,000/s, and one among empty texts.
- One warning before two steps, to 350,000/s and 45 s later to 590,000/s. The first step closes the alert.

## Reactions to a warned burst of medium size

Texts that begin with a rise may be a new warning. Keeping them after every rise below half of the ceiling held the hedge for up to 60 s after
four of the ten bursts of reference night 2001, whose cost a test bounds at 40% of `static`.

| Texts that begin with a warned rise are reactions | Cost of that night |
|---|---|
| Always, which misses a warning during a rise of 15% of the ceiling | 39.5% |
| From half of the ceiling | 40.7% |
| From a quarter (kept) | 39.7% |

This gives up a warning that begins during a warned rise of 25% to 50% of the ceiling. The threshold was chosen on that one night, and the
published tables and the search were run with the second row. Less headroom, another shrink tolerance and no hold through dips each saved under 0.1 point.
