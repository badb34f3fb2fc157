# Fine-tuning the default scorer

[scorer-distillation.md](scorer-distillation.md) supersedes this model, and corrects the licence finding for SB-10k and the Hindi figure.

## Problem

Release 0.1's scorer did 663 full-length tweets/s on one core, at r = 0.59 on TweetEval's test split: no better than a linear
n-gram model (0.60). Seven other languages got 0.20 to 0.33. The targets were twice the speed, 0.67, and a mean of 0.5 over
those languages with none under 0.4.

Alternating on one core of an idle machine, the new scorer was 2.45 times as fast (docs/scorers.md). It was not run on the
machines that gave 663.

The test splits were scored once, after the model was chosen: 0.688 on TweetEval, and a mean of 0.474 with French at 0.380.
**The language target is missed.** Every r below is on validation splits, from single runs. TweetEval's has 2,000 texts
(standard error about 0.01), and each other language's 324 (about 0.04). The heads' seven weights are fitted on the English,
Arabic and German ones.

## Licences

Both cardiffnlp repositories refer users to each source's own licence and to Twitter's terms.

| Data | Finding | Use |
|---|---|---|
| SemEval-2017 Task 4 | TweetEval's card in huggingface/datasets gives CC BY 3.0, citing the task's mailing list, which we did not open. We take it to cover the same task's Arabic set. | Training |
| SB-10k | The corpus's page gives CC BY 4.0, commercial use included. The sentence says "word embeddings"; we read it as covering the corpus that the page offers. | Training |
| XED | CC BY 4.0, by its README | Training |
| UMSAB's French, Hindi, Italian, Portuguese and Spanish | Third parties list the compilation as CC BY 3.0. A short search found no licence from the Italian, Portuguese or Spanish source; the other two were not searched. | Evaluation only |
| TweetEval's other tasks | Undefined, or by permission | None |

## Encoder

Layers are cut from the top. Heads and neurons are then removed in three steps, by the size of weight times gradient. Rates are
messages per CPU-second on an overloaded machine, relative to 0.1 run beside it, and vary by about 15%.

| Layers x heads x neurons | Multiply-adds per token | Rate | Encoder alone, r |
|---|---|---|---|
| 0.1: 3 x 12 x 1,536 and an attention block, frozen | 5.9 million | 1 | |
| 6 x 12 x 1,536, two epochs at 1.5e-4 | 10.6 million | Not run | 0.720 |
| 4 x 6 x 512 | 2.8 million | 1.7 | Stopped: too slow |
| 3 x 6 x 512, two epochs at 3e-4 | 2.1 million | 2.2 | 0.721 |
| The same, three epochs at 6e-4 | | | 0.723 |
| 4 x 4 x 384, two epochs at 3e-4 (the shipped shape) | 2.0 million | 2.1 | 0.731; 0.732 after quantization |

Matrix products and attention are 67% of the 4 x 6 x 512 graph, layer normalization 12% and GELU 8%. Feature extraction in Java
takes 45 microseconds per tweet. Matrix weights use seven bits, because x86 kernels without VNNI can saturate on eight.

## Each part's gain

With the three-epoch 3 x 6 x 512 encoder. Parts were zeroed without refitting the heads, except in the first two rows.

| Inputs | English | Mean of seven |
|---|---|---|
| Lexicon alone: English, multilingual | 0.519, 0.515 | 0.166, 0.367 |
| N-grams alone | 0.624 | 0.328 |
| Encoder alone | 0.722 | 0.202 |
| Encoder and n-grams | 0.725 | 0.383 |
| Encoder and lexicons | 0.724 | 0.378 |
| N-grams and lexicons | 0.633 | 0.410 |
| All | 0.729 | 0.433 |
| All, with separate positive and negative lexicon sums (dropped) | 0.729 | 0.434 |
| All, with n-grams also fitted to the five evaluation-only sets (not shipped) | 0.729 | 0.481 |

Those five sets would raise French from 0.37 to 0.52. If their licences are confirmed, add them to `LICENSED_LANGUAGES`.
Hindi is near 0 in every row, even when trained on. Its validation labels look misaligned with the texts (a declaration of
love is negative), and its test split gave 0.43.

## Football

Trained on tweets alone, the model gave "another own goal" -0.03 to 0.13. The football lexicon's terms and half of the football
texts therefore join the training set; the other half helps to fit the heads. Whole models, through the Java scorer:

| Shape | Epochs | Football repeats | English r | "another own goal" |
|---|---|---|---|---|
| 3 x 6 x 512 | 3 | 4 | 0.720 | -0.51 |
| 4 x 4 x 384 | 2 | 2 | 0.720 | 0.14 |
| 4 x 4 x 384 | 2 | 4 | 0.723 | -0.14 |
| 4 x 4 x 384 (shipped) | 3 | 4 | 0.720 | -0.30 |

Only the last met every bound of `MiniLmScorerTest`, so its texts took part in the choice, and a retrained model may fail it.
The first gave the lexicon too little weight to read past the token limit; the others have a lower bound of 0.35 on that weight.
Phrases such as "what a ball" made "the ball" score 0.52. Neutral entries for such nouns lowered that to 0.34, which is still a bias.

## Wrong guesses

- A six-layer teacher would be worth distilling. At this training budget it was no better than the pruned models, so the
  distillation run was stopped without a result.
- The fourth layer's gain of 0.01 did not recur in whole models. It may be noise.
- Eight OpenMP threads would train quickly. On a busy machine a six-layer step took 0.5 to 1.4 s. Eight single-threaded
  processes on shared weights took 0.17 s, at the price of determinism.
- Replacing letters by "q" would leave only emoji for the lexicon. A run of them matched a negative term, and unsupported
  languages scored -0.9.
