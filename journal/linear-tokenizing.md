# Tokenizing in linear time

## Problem

One legal text of 30,000 combining marks took seconds to score, so it ended four workers and stalled its shard.

## Causes

The first guess, `Normalizer`, was one of three. Times are for one text of 30,000 characters with `minilm`, in single runs on a
loaded shared machine. Plain words take 10 ms.

| Text | Cause | Fix | Before | After |
|---|---|---|---|---|
| One accent, repeated | The regular expression `\bRT`: at each mark, `\b` scans back to the base letter | A lookbehind of one character | 4,870 ms | 32 ms |
| U+0F73, which decomposes into two marks | The same, and `Normalizer` sorts a run of marks by insertion | Normalize 64 characters at a time; accents are removed afterwards, so their order is irrelevant | 6,816 ms | 37 ms |
| Capital sigma, repeated | `String.toLowerCase` searches the word's ends for each sigma | Lower-case each word after the check of its length | 27,079 ms | 14 ms |

Truncating the text was rejected: it changes the score of a text that starts with many ignored characters, and 1,000 sigmas still took 90 ms.
The lexicon and the detectors' tokenizer were read and are single passes, and the detectors keep only 400 bytes of a text.
`LongTextTest` scores 16 repetitive texts of 500,000 characters.
