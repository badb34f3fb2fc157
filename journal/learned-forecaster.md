# A learned forecaster against the rules

All figures are simulated. The losing model is commit db3353d; the next commit reverts it.

## Problem

Two thirds of decoys differ from real warnings, and hedging every text signal costs 3.7 points of `static`
more than the rule does. A resume takes 10 s anyway, so a verdict from a signal's first 10 s is free.

The rule: a text signal keeps its hedge if it covered about 10% of the match's messages for 4 s.

## Offline

Features: the keyword share in five 2 s bins, the share of one repeated text, and the sentiment strength.
Labels are the generators' ground truth. Training used the even seeds of 40 reference nights and 100 styled
traces (see [detectors.md](detectors.md)), and testing the odd ones. A signal is dismissed below a
probability of 0.03.

| Model | Trained on | Tested on | AUC | Real warnings dismissed | Harmless dismissed |
|---|---|---|---|---|---|
| Logistic regression | reference | reference | 0.996 | 0 of 143 | 78% |
| | reference | styled | 0.818 | 41 of 106 | 95% |
| | both | reference | 0.986 | 0 of 143 | 29% |
| | both | styled | 0.886 | 12 of 106 | 69% |
| Gradient-boosted trees | reference | reference | 0.997 | 2 of 143 | 98% |
| | reference | styled | 0.876 | 36 of 106 | 93% |
| | both | reference | 0.999 | 1 of 143 | 91% |
| | both | styled | 0.950 | 5 of 106 | 79% |

The rule was not safe either at first: 36 variants, each tuned to miss nothing on the reference nights,
dismissed 38% to 60% of harmless signals, and 10 to 21 of 218 real styled warnings. Shares are underestimated
when lines are few or the baseline is young. So nothing is dismissed below about 35 distinct texts a second,
or before the baseline has 3,000.

## Closed loop

The logistic regression was refitted to 622 firings of nights 21 to 40, and given the same exemption.

| Classifier | Nights 1 to 20 held | Of `static` | Styled traces held | Late per styled trace |
|---|---|---|---|---|
| Rule | 20 | 36.0% | 98 of 100 | 14,000 |
| Logistic regression, threshold 0.05 | 20 | 35.2% | 94 of 100 | 95,000 |

## Decision

The rule. The model saves 0.8 points on the generator that it was trained on, and triples the failures on
another. Its largest positive weight is on seconds 8 to 10, so it has learned how long one generator's
warnings last. An operator can also read the rule's two settings off a recorded trace.

Learning online from a night's own bursts was not built. With about eight text warnings a night, a rule such
as "the last four lasted until the onset, so all do" is wrong one time in 16 on this generator. Online
learning is used only to add protection: see [feedback.md](feedback.md).
