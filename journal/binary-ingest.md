# Binary ingest

## Problem

HTTP threads took 1.4 µs a message, nearly all to parse JSON and to compress, and were the part of a broker's CPU that grows with the rate
([where-the-time-goes](where-the-time-goes.md)). The producer can do both. The broker then only decompresses, validates and lists the keys.
The format is in [docs/binary-batches.md](../docs/binary-batches.md).

## Measurements

All figures are from **one machine** with 32 cores that other jobs overloaded, with real tweets. Each is one run, so ignore differences under 25%.

`bin/benchmark stages Ingress --forks 1`, three shards, 80% on one key, load average 100 to 290:

| Stage | ns a message | Its bound in the same run |
|---|---|---|
| JSON: parse, validate and split | 338 | 192: Jackson skipping tokens |
| JSON: compress and list keys | 382 | 324: Zstandard level 1 |
| **Binary: decompress, validate, hash and list keys** | **250** | 106: decompression |

The target was 150 ns. Decompression takes 76 ns on an idle machine, which would scale the 250 to about 180. The messages are walked twice, once to validate and once for the keys.
One pass would save perhaps 20 ns, but the keys are now listed only for a batch that is admitted.

`produce` with 3,000,000 tweets, alternating the clients against one new cluster, load average 76 to 85:

| Client | Brokers' HTTP threads, CPU seconds | Client, CPU seconds | Wall time, s |
|---|---|---|---|
| Release 0.4 (JSON) | 3.5, 3.3 | 8.1, 7.8 | 10.3, 10.3 |
| Binary, converted on the sending thread | 1.8, 1.6 | 11.3, 11.2 | **12.3, 11.7** |

So the work moves and does not vanish, and my guess that one producer would get faster was wrong: it has one batch in flight, and the conversion added to each round trip.
`LineConverter` now converts slices of 512 KiB in parallel. Each release against its own cluster, side by side at a load average of 195, then took 15.8 and 17.2 s (0.4, three shards)
and 13.4 and 13.7 s (one shard). The parallel conversion was not timed by itself.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Several shards | The broker splits and compresses again; or the client groups by shard | The client groups. It learns the count from a header of each acknowledgement, which needs no other role or route, so it passes proxies. A proxy that removes the header gets JSON. |
| The hash | Of the body; of the messages; or a hash of the JSON that the client supplies | Of each shard's messages. A process that does not know the shard count, or has another Zstandard version, can then complete a batch. A supplied hash would make formats interchangeable, but a wrong one would drop messages silently, and older key rules need the JSON. |
| A batch of another process | Store the format; or try both | Both, after a 409 for the same sequence. A sequence takes one body, so that is safe, and it needs no state in the Kafka sink or in `produce --producer`. |
| Blank lines | | The sink and `produce --producer` identify a batch by them. A chunk without messages carries them into the hash. |
| Errors | Map message numbers back to lines; or resend as JSON | Resend. Grouping reorders messages, so the first invalid message need not be the first invalid line. The same rule covers a proxy that rejects the type. |
| Valid but unsuitable frames | Refuse; or compress again | Compress again. Streaming compressors omit the content size, and many tiny chunks would each become a record. |
| Memory | | 1 KiB can expand to the body limit, so decompressed chunks count against `limits.max_in_flight_size`. |

One case stays open. If a batch was registered in binary, and its successor can reach the cluster only through a proxy that blocks that type, neither format completes it.
The successor stops and says that its input differs, or that a proxy rejects the type. Nothing is lost or repeated, and it continues once the type passes.

## JSON producers

[ingress-parsing](ingress-parsing.md) rejected a one-pass parser, because it would have to agree with Jackson on every malformed input. `JsonLineScanner` avoids that: it accepts only
usual, valid lines, and hands the rest of a body to the old parser at the first other one. A property test compares the two on 20,000 damaged bodies. The clients convert with the same class.
The old parser took 3.3 to 3.6 times as long as skipping tokens, and this one 1.8 times.

Lower compression levels were measured on one core, and not adopted. Every byte is sent twice and written six times.

| Messages in a chunk | Level 1 | Level -1 | Level -5 |
|---|---|---|---|
| 10 | 1,152 ns, 53 bytes | 478 ns, 67 bytes | 371 ns, 73 bytes |
| 100 | 362 ns, 40 bytes | 259 ns, 52 bytes | 184 ns, 59 bytes |
| 1,000 | 271 ns, 35 bytes | 332 ns, 45 bytes | 189 ns, 51 bytes |

## The replayer

Its producers took 1.2 µs a message for 80% on one key, including compression, at a load average of 148. That is about 7 such cores for 6,000,000/s, which was not run.
With 1,000 Zipf matches each match has a batch every 20 ms, so requests dominate: 2,000 producers took 2.9 cores at 300,000/s. The connection pool's lock was their commonest wait.
The library's lock-free pool took 2.3 cores in one run, but had more late messages in it, so it was not adopted.

`SendDelays` separates the replayer's own delay from the wait for the cluster. A wait for a busy producer is split in the proportion of that producer's last cycle.
Time that a producer waits for a CPU while its answer is already there counts as the cluster's, so the figure is a lower bound.
