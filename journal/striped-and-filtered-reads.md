# Striped, filtered and compressed reads

## Problem

At 6,000,000 messages/s the output is 246 MB/s compressed, and decoding it takes several cores, so one connection and one thread cannot read it. At 600,000/s, 250 filtered readers took 5.1 cores,
because each stepped through every record. Ten `zstd` readers got 65% of the rate, because each compressed for itself. Series backfills were encoded on the threads that serve writes.

## Stripes

| Option | Verdict |
|---|---|
| Parallel requests for ranges of offsets | Not built. A range can start beyond the end or inside a [gap](offset-gaps.md), and both are errors for a position. |
| Every stream reads everything, and drops other stripes before it fetches their chunks | Not built. Each stripe would still take all keys and scores from the leader, 13 bytes a message. |
| **The replica skips to the stripe's next block** | It knows the gaps. If no such block follows, it returns the last record before it, so the position advances through records that exist. |

`ParallelConsumer` merges by each stripe's lower bound, which also works with filters. Its own position moves only to offsets that a broker has named, because a block's start can lie inside a gap.
Each shard has its own connections: with shared ones, two stripes could each wait for the other's other shard.

## The replayer's audit

I estimated 150 ns a record for the one ordered thread. On an idle 32-core machine it stopped near 2,500,000/s, which is 400 ns. Three quarters of its samples were in the first access to a record's id,
a cache miss on objects that another core had just made. The checks that need no order now run on the decoding threads, and the ordered thread reads primitive arrays.

Parts that share a shard each read all of it. That keeps the audit complete and simple, but [does not scale on small machines](lanes-at-scale.md).

## Compressing once

| Option | Verdict |
|---|---|
| Cache one Zstandard frame for each range of lines, and concatenate them | The format allows it, but Node's `zlib` [stops silently after the first frame](https://github.com/nodejs/node/issues/64741), and `xh`, `reqwest` and `urllib3` once failed too. Readers of 0.4 get one frame. |
| Splice the blocks of separate frames into one | Wrong. A frame's first block assumes the repeat offsets 1, 4 and 8, which differ in the middle of another frame. |
| The same, behind a block that resets those offsets | It must emit bytes, so the stream would gain blank lines. |
| **Blocks from the library's multi-threaded mode, without overlap** | The library invalidates the repeat offsets for every job but the first, because it splices jobs itself. Only the frame's header and last block are ours. |

`SharedStreamsTest` decodes such blocks in random order. `gzip` is not shared.

## Scanning once

Current filtered streams share one index of each range: the decompressed chunks, each record's key state, and a list for each match. Sharing only the lists would leave each reader to fold
every score and to walk every chunk, an estimated 2.7 cores for the 250 largest of 1,000 Zipf matches. A stream that reads history shares nothing, and skips the chunks whose keys lack its matches.
That replaces the Bloom filters, which were useless for chunks with many matches.

## Series

My first design gave backfills turns, to bound their memory, and then needed keep-alives while a stream waited for its turn. A page has only 128 rows, so no bound was needed, and I deleted both.
Rows older than 10 s are now encoded on a quarter of the cores.

## Measurements

On one idle 32-core machine, three brokers took 600,000 real tweets a second as JSON, in mixed batches of 1,000 with 500 small matches. All readers were on one broker.
Release 0.4 and commit 061d899c alternated three times. Cores are those of all three brokers, over 7.5 s.

| | Release 0.4 | New |
|---|---|---|
| Cores without a reader | 4.9, 4.4, 4.6 | 3.1, 2.8, 2.8 |
| Further cores for 250 filtered readers | 6.4, 7.9, 6.7 | 1.1, 1.3, 1.2 |
| Further cores for ten `zstd` readers | 6.7, 7.7, 6.8 | 2.8, 2.8, 2.6 |
| The p99 of acknowledgements in one second of that step, ms | 42, 45, 40 | **104, 110, 117**; the cause is unknown |
| MB that a lone `zstd` reader got in 12 s, of about 390 | 346, 336, 379 | **257, 259, 249** |

Sharing had made a lone reader slower, because each piece now waits for the library's own thread. My first fix moved compression into the encoding of a range, and
`readers --zstd --full 3 --filtered 0` still showed a lag of 4.9 to 5.9 s: a stream had only one helper. Helpers now ask for further ones, and the lag was 0 in three runs, for 7% more CPU.
The effect of series backfills on writes was not measured.
