# Scorer speed

[scorer-fine-tuning.md](scorer-fine-tuning.md) supersedes the model, its trainer and its figures here.

## Problem

The `baseline` scorer does about 400 messages/s on one virtual core with real tweets. At 600,000 messages/s that is 1,500
machines, and the limit is 1,000. The aim was 1.5 times that rate with no loss in held-out accuracy (r = 0.901).
docs/scorers.md has the final figures. Rates here are per CPU-second on an overloaded machine, best of three passes over
1,000 tweets, and vary by about 15%.

## Where the time goes

A tweet has 20.4 tokens, and the six layers cost 10.6 million multiply-adds per token: 217 million per message. At 128
int8 multiply-adds per cycle and 2.6 GHz, the matrix products alone allow 1,530 messages/s on a whole core, and half that on
a hardware thread whose sibling is busy.

| Part | Share |
|---|---|
| Tokenizer, lexicon, embedding lookup and pooling | 5% of a message |
| int8 matrix products | 50% of the graph |
| GELU | 15% |
| Additions | 10% |
| Layer normalization | 6% |
| Transposes, attention products and softmax | 13% |

Half of the time is already in the one optimized kernel, so only doing less arithmetic can give 1.5x.

## Options

| Change, by itself | Speed | Outcome |
|---|---|---|
| ONNX Runtime 1.22 for 1.20 | 837 against 850 | No gain. |
| ONNX Runtime 1.32 | Not run | Its Linux library contains telemetry endpoints, and a worker must make no outside request. |
| Length groups of 16 texts with 2 padding tokens (kept) | 850 | One text per call: 645. No padding: 627. No grouping: 420. Groups of 4 and 8: 718 and 801. Four padding tokens: 918, within the noise. |
| Removing all punctuation and symbols | 16% fewer tokens | Rejected: r fell from 0.902 to 0.895. |
| Removing repost markers and hashtag signs | 4% fewer tokens | Kept: r unchanged. |
| Stopping the model early | Below | Kept. |

The last layers of a sentence model specialize in topic similarity, which sentiment does not need. Each cell is r by 4-fold
cross-validation on the training rows, then on the held-out rows, from a separate fit without the football texts:

| Layers | Messages/s | Embedding alone | With the lexicon | With emphasis features too |
|---|---|---|---|---|
| 0 | 9,232 | 0.792, 0.790 | 0.890, 0.890 | 0.895, 0.892 |
| 1 | 1,926 | 0.810, 0.806 | 0.894, 0.894 | 0.899, 0.896 |
| 2 | 1,345 | 0.820, 0.814 | 0.896, 0.896 | 0.901, 0.896 |
| 2 and an attention block | 972 | 0.834, 0.830 | 0.899, 0.901 | 0.903, 0.901 |
| 3 | 1,030 | 0.840, 0.836 | 0.900, 0.901 | 0.905, 0.902 |
| 4 | 775 | 0.840, 0.839 | 0.901, 0.905 | 0.905, 0.906 |
| 6 | 508 | 0.829, 0.826 | 0.900, 0.905 | 0.903, 0.908 |

The emphasis features are the lexicon's score times exclamation marks, and times a run of capitals. Min-max pooling added
0.001 and was dropped.

With the project's own trainer, three layers gave 0.900, just under the baseline. Three layers and the fourth's attention
block gave 0.902, and so did four layers; the former won, with 56% of the arithmetic. The held-out rows took part in that
last choice, and the standard error of r on 840 rows is about 0.006, so the fair reading is "no measurable loss", not a gain.
Six layers with the emphasis features might be 0.002 to 0.005 better. On the model-labelled football texts, r fell from
0.967 to 0.956.

## Wrong guesses

- A newer runtime would fuse the attention blocks. 1.22 was no faster.
- The shorter model weakened negation: "he is not good" scored -0.13, and a test requires less than -0.15. A negation
  feature did nothing, as an indicator (-0.14) or times the lexicon's score (-0.12). Twenty negated training texts moved it
  to -0.16. That is a thin margin, and negation remains a weak point.
- 56% of the arithmetic suggested 1.8x. On three 1-core virtual machines, nine alternating runs each, stopping early gave 1.47x by itself
  (medians 597 and 406; ranges 508 to 714 and 313 to 457).
