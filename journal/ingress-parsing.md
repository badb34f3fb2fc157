# Ingress parsing

## Problem

Ingress turns 600,000 JSON lines a second into per-shard message blocks. It must reject invalid UTF-8 anywhere in the
body, name the line and the field of each error, and keep no object per message. The design rules out a JSON parser of
our own.

## Options

Nanoseconds per message from `bin/benchmark stages`, on real tweets (132 bytes a line), one JVM for each figure.

| Option | Idle machine | Shared machine, range of iterations |
|---|---|---|
| Bound: copy the body | 13 | 9 to 11 |
| Bound: Jackson's byte parser skips every token | 170 | 142 to 203 |
| A (`baseline`): a strict decoder feeds Jackson's char parser a line at a time; each field is encoded back | 730 | 572 to 976 |
| B (663e616): validate each line, then Jackson's byte parser; a string with no escape stays where it is | 562 | 460 to 691 |

A came first because one `CharsetDecoder` call gave both validation and exact line numbers. B gains 23% by itself,
which is 0.1 core at the peak.

## Wrong guess

The estimate for B was 250 ns: the token bound plus a little. A profile of B is flat. Line validation takes 17%,
appending to the block 15%, finding the ends of strings 12%, decoding the strings that hold an escape about 9%, and
Jackson's tokenizer most of the rest. Each text is visited five times (line end, UTF-8, string end, Jackson's own skip,
copy), and each loop ends after an unpredictable length.

A single-pass parser for this one shape would merge those passes. It was not built: all of parsing is 0.34 of about 6
cores, and a second parser would have to agree with the first on every malformed input.

## Input decisions

- `9.0` as an identifier is `9`, because data frames write an integer column with nulls that way, and two keys for one
  player would be a silent misread.
- Unknown fields are ignored, but `Player` without `player` is an error, for the same reason.
- Two objects on one line are an error that mentions `--data-binary`: `curl --data @file` removes line ends.
- The body hash covers the decompressed bytes, so a retry may be compressed differently.

## Order of checks

Sampling and admission use only the local replica's record of the producer, so the detectors never wait for a leader.
That record may be stale, and a registered batch may be partly saved. So the leader is asked before each refusal by
admission or a storage limit, and only a batch that it does not know is refused. Asking first would have put a round
trip, and any election, in front of the detectors.
