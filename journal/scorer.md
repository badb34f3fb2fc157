# The default scorer

[scorer-fine-tuning.md](scorer-fine-tuning.md) supersedes the model, its trainer and its figures here.

## Problem

Workers need a real sentiment model that runs on one core, needs no network, starts quickly and understands football
messages. The detectors need sentiment at ingress, where a model is too slow. All timings here come from one shared
32-core machine and are single runs unless stated.

## Model, lexicon or both

Pearson r on 840 held-out texts of VADER's `tweets_GroundTruth.txt` (C. J. Hutto and Eric Gilbert). Parentheses give r on
26 held-out model-labelled football texts.

| Features | Design trial, no football terms | First version | After the lexicon fixes below |
|---|---|---|---|
| MiniLM embedding | 0.84 | 0.826 (0.638) | 0.826 (0.638) |
| Lexicon | 0.88 | 0.852 (0.939) | 0.859 (0.968) |
| Both | 0.91 | 0.896 (0.957) | 0.901 (0.967) |

Both together won. The embedding adds 0.04 to the lexicon, at about 1,000 times its cost. The lexicon adds 0.075 to the
embedding, and it is the only part that sees emoji, which the model's vocabulary lacks. In the design trial
"What a goal!" was neutral; "what a goal by Silva" now scores 0.32.

The figures are 0.01 to 0.02 below the trial's, and the cause was not isolated. Candidates: the split, the absence of an
intercept, and the words that we neutralise for football ("play", "attack", "united"). The football figures flatter the
lexicon, because one model wrote both the terms and the texts.

The head has no intercept, so a text with no known token and no lexicon term scores exactly 0. The ridge penalty is
selected on a validation fifth. It first came out at 10, the edge of the grid; extending the grid to 100 left it at 10.

## Lexicon

VADER's Java classes ran at 13,000 messages/s in the trial and need old Lucene and log4j, so only the word list is used.
Our scanner hashes tokens directly from UTF-8 bytes. On real tweets (11.8 words on average, including `String` encoding)
it ran at 359,000 texts/s pinned to one core beside five other benchmarks, and at 693,000 unpinned: 4 to 8 million words/s.

Mistakes:

- A phrase that starts with a negation negated itself: "no goal" scored +0.33. A unit test found it.
- Dropping apostrophes turned "he'll" into "hell". These two fixes were measured only together (the table's last column).
- Negations and phrases crossed punctuation, as in "No way! Brilliant". Fixed before the first measurement.

VADER's list is not valid UTF-8, so it is read as ISO-8859-1. Its numeric slang ("86") is dropped, because a number in a
match is a minute or a shirt.

## Tokenizer and token limit

The model jar's tokenizer (DJL) opens network connections and downloads native code. OpenNLP's matched it on only 2,394 of
4,200 texts in the trial. Ours gave the same ids as Hugging Face's `@huggingface/tokenizers` on all 37,848 texts tried:
those 4,200 and 33,648 real match tweets.

Removing links and mentions cuts those tweets from 23.3 to 20.4 tokens on average. Only 6 exceed 64 tokens, hence the
default limit.

## Native libraries and SIGKILL

ONNX Runtime 1.20 extracts 17 MB to a new temporary directory per process and relies on `deleteOnExit`.

| Option | Assessment |
|---|---|
| A shared cache through `onnxruntime.native.path` | Not built. It needs platform detection, locking and ownership checks, and by the source every process still creates an empty directory. |
| Unlink the files after loading | Chosen. It reads one private field by reflection. A test kills a real process and asserts an empty temporary directory. |

A kill during extraction can still leave files, so the agent gives each worker its own `java.io.tmpdir`.

## The paced scorer

A parked thread wakes late, so each call subtracts the previous call's overshoot. The overshoot is capped at 20 ms;
otherwise a worker suspended during a wait would score without waiting after it resumed. Measured: 999.1 messages/s, with
1.5 s of CPU in 10.9 s including JVM start-up.

## Speed baseline

`minilm` scores 367 messages/s on real tweets (median of 342, 367 and 377; method in docs/scorers.md). That is 2.7 ms per
message, not the 1 ms that the design assumes and `paced` imitates. `max_tokens=16` gives 548; its cost in accuracy was not
measured. The batch limits (16 texts, at most 2 padding tokens each) are untuned.
