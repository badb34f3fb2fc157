# Topics, and the terms of an alert

## Problem

An alert said "keyword" and not which one, and a broadcaster could not ask what fans were talking about. The detectors' decisions must not change.

## Options

| Option | Verdict |
|---|---|
| Show the tokens that the detectors weight most | Rejected, and its unused code is deleted. A token collapses repeated letters, so "offside" is `ofside` and "Messi" is `mesi`. The detectors count hashes, so tokens share counts. Only 64 matches have them, and none under the `feedback` policy. |
| Send each sampled text, and split it on the controller | Not built. It would about double a digest, which crosses zones. |
| **Split terms on each broker, and send only their difference from the tokens** | Chosen. A bit mask marks the tokens that are terms too. Digests grow by 5% to 16% on the four recordings below. The simulator asks for no terms, and so does not count them. |

Each term has a recent count and a baseline count that decay exponentially. What leaves the first enters the second, which gives the baseline its lag without storing texts.
A G-test of the two decides whether a term has risen. A ratio alone would list every word that occurs twice, and a difference would list the common words.
A risen term holds its baseline for a minute, because otherwise `baseline_share` would climb during the rise that it describes.

The first version kept about 200 texts recent. A match of eight sampled texts a second then missed a word in half of its texts after 10 s, with a baseline of 15 s. It now keeps about 100,
and the test of that case has a baseline of 30 s.

## Real texts

The recordings were fed at their own rates, of about 5 to 35 texts a second. The judgement of the terms is model-labelled.

| Recording | Seconds with a topic | Examples, in the order listed |
|---|---|---|
| Liverpool against Manchester United | 29% | `fabinho mane sadio pass 1-0 goal`; `lingard alisson 1-1 jesse`; `lukaku offside`; `firmino yellow` |
| Atlético against Barcelona | 25% | `torres 1-0 gol fernando`; `neymar 1-1 golazo libre tiro`; `descanso 0-0` |
| Leicester against Arsenal | 17% | `1-0 vardy`; `1-1 theo walcott` |
| Live chat of an e-sports match | 45% | Players' names and emotes |

Of about 95 non-empty lists that were read, at fixed intervals, none had an English or Spanish function word. About one in ten came from a bot that varies its texts, such as `dec 16 scores`.

## Who may read them

A series token is made for pages that anyone can open, so it gets no terms. Reports are passed on to customers and the history outlives a match, so notes are stored without terms.
A decision has its terms in a field of their own, because its reason is logged.
