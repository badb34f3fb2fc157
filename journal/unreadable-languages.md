# Texts that the scorer cannot read

## Problem

`minilm` scores unsupported languages near 0, and series counted those scores as neutral opinions. If half of a match's fans write Japanese,
the mean and the positive share are halved.

## Decision

The scorer marks such a text, and series count it separately. The options were compared on paper.

| Where the mark is stored | Result |
|---|---|
| Nowhere: the broker reads `lang`, or takes a score of 0 for it | Only the scorer knows its languages, and a readable text can score 0. |
| A column beside the scores | The task protocol, the log entry and the score record would all change, and released clients decode that record. |
| A NaN, like an error | Released clients would show an error for a record that had a score. |
| -0.0 | A model server can return it, so stored records would change their meaning. |
| **One subnormal float, 0x1.5eedp-130** | It passes through every format, and released clients read a score of 1e-39. |

The code replaces the near-zero score, so the model became `minilm:5`. `key_score` still folds the 0, because released clients derive it from
the stored scores, and must get the broker's value.

## When `minilm` marks a text

The first rule did not let the language detector decide alone: it was trained to put random letters into the unsupported group, and `lang` may be only
the device's locale. A text was unreadable if it had no Latin or Arabic letter, or if the detector agreed with `lang` or with a part of its letters.
So Polish without `lang` counted as neutral. I had guessed that such texts are rare, and that the detector is too noisy. Both guesses were wrong:
two of the real matches have about 9% of them, mostly Indonesian, Malay and Turkish, and the detector's errors are nearly all in texts of one or two words.

The table gives the percentage that each rule marks, without `lang`. The labelled texts are up to 1,500 short translated messages per language from Debian's
gettext catalogues, of which a third have fewer than three words. The real texts are up to 8,000 distinct ones per trace, and have no labels.

| The detector's probability exceeds | Polish | Indonesian | Romanian | Persian | Supported languages | VADER's English tweets | Twitch chat | Leicester against Arsenal |
|---|---|---|---|---|---|---|---|---|
| 0.5 | 92 | 86 | 73 | 58 | 2 to 11 | 0.1 | 9.5 | 12.2 |
| 0.9 | 76 | 65 | 45 | 13 | 0.1 to 1.7 | 0 | 1.3 | 6.0 |
| 0.9, with three words | 62 | 58 | 40 | 11 | 0 to 0.1 | 0 | 0.3 | 5.7 |
| **0.5, with three words and a neutral score** | 67 | 69 | 55 | 31 | 0.5 to 1.4 | 0 | 1.7 | 8.9 |
| The same, among texts with three words | 96 | 91 | 81 | 72 | 0.7 to 2.2 | 0 | 3.8 | 10.3 |

The bold rule is added to the first one. It can only replace a neutral score, so its errors remove no opinion: in the samples that I read, they were mostly
lists of names, hashtags and emote codes. Fourteen unsupported languages in the Latin script gave 81% to 98% in the last row. Catalan gave 5%, because the model takes it for a supported language.

A letter that Persian or Urdu adds to the Arabic alphabet counts like an unsupported `lang`. That raises Persian from 31% to 83% of all texts, and leaves Arabic at 1.2%.

A word or two do not identify a language: the 0.5 row marks a tenth of an English chat. A separate library for language identification was not tried.
