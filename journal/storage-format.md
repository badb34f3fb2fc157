# Storage format

## The problem

A shard must serve any offset of the last 24 hours, with the same `key_sequence` and `key_score` on every replica. The
hot shard takes over 480,000 messages/s, and a small virtual machine syncs about 45 MB/s. Each message is written twice,
to the Raft log and to a segment, so bytes per message decide whether the peak fits.

## Layout

These options were compared by reasoning; only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| Where output lives | The Raft log itself: it saves the second write, but a read would have to replay deduplication and key state. | Segment files, which are a function of the log. |
| Messages and scores | One file of finished records: every replica would compress again, and the backlog would need a store of its own. | Two series. Messages are stored as ingress compressed them. |
| Key state in the output | Stored per record: 20 bytes a message with the score. | Each key's state once per run of scores: 5 bytes a message. |
| Durability | An fsync of the segments for each entry. | None between snapshots, since the log has the same data. |
| Time | Wall-clock stamps: a forward step deletes output early. | A clock in the log that leaders advance monotonically. |
| Large batches | One compressed block: a reader would decompress 8 MiB again for each run of scores. | Chunks of 128 KiB. |

## Compression

The first version used LZ4, on the guess that a slower codec would cost CPU, because a chunk is compressed once and
decompressed five times (three replicas, the dispatcher's feed, one reader). The guess was wrong.

Blocks of texts drawn from 33,648 real tweets, 102 bytes a message before compression. One shared machine, best of five
passes. Each cell is bytes per message, then nanoseconds per message to compress and to decompress.

| Messages in a block | LZ4 | Zstandard -1 | Zstandard 1 | Zstandard 3 |
|---|---|---|---|---|
| 10 | 71.7, 207, 76 | 70.4, 371, 147 | 57.1, 870, 402 | 57.0, 952, 407 |
| 100 | 55.7, 210, 42 | 52.7, 268, 81 | 41.5, 365, 139 | 41.2, 465, 139 |
| 400 | 48.9, 224, 38 | 46.9, 254, 67 | 37.4, 263, 85 | 36.2, 384, 89 |
| 1,200 | 48.7, 186, 35 | 44.7, 251, 58 | 35.3, 255, 72 | 33.1, 362, 74 |

Then end to end, with nothing else changed: commit a54cf50 (LZ4) against 1afd855 (Zstandard 1), alternately, on one idle
32-core machine. The command was `bin/benchmark limit --rates 600k/s,600k/s --seed 1` with the same tweets and the `paced`
scorer without its wait. The first plateau includes JIT compilation.

| Three runs each | LZ4 | Zstandard 1 |
|---|---|---|
| Second plateau, brokers' peak cores | 7.35, 7.50, 7.06 | 6.63, 6.24, 6.48 |
| Second plateau, brokers' mean cores | 5.63, 5.19, 5.29 | 5.31, 5.45, 5.34 |
| Second plateau, p99 in ms | 192, 177, 246 | 141, 175, 178 |
| First plateau, brokers' peak cores | 14.07, 11.68, 11.00 | 11.09, 11.89, 11.88 |
| First plateau, p99 in ms | 1,751, 210, 187 | 136, 156, 153 |

The first LZ4 run lost 30 CPU-seconds to other tenants of the host. Zstandard won: the same mean CPU, a lower warm peak,
and a quarter fewer bytes on every disk and link. It costs more CPU for blocks of a few messages.

## Distance from the bounds

`bin/benchmark stages` with real tweets and LZ4, on a shared machine, in ns per message on one core:

| Stage | Measured | Bound |
|---|---|---|
| Compress, cut into chunks, collect keys | 298 | 255, the codec alone |
| Read from memory | 74 | 58: decompress (38) and find the fields (20) |
| Read from cached files, with checksums | 94 | the same |
| Encode and decode an entry, apply it, write both files | 263 | the same, plus the writes |
| Append and fsync of the compressed bytes | | 164 |

Applying is the furthest from its bound, and was left so: at 1,200,000 messages/s it is a third of a core on each replica,
spread over several threads. In a CPU profile of two brokers at 100,000 messages/s, all shard code was 15%, while Ratis with
the log appender took 28% and Netty with the transport 25%. The stages have not been timed again with Zstandard.

## Faults on real processes

Three brokers on one shared machine, under light load, with the output of all three compared at the end.

| Fault | Result |
|---|---|
| kill -9 of all brokers, and random bytes appended to every segment; then one file deleted, truncated or altered on each of the nine replicas; then a pause and a kill of each broker | All nine files repaired. 600,400 acknowledged, each read once and in order. Earlier output unchanged. `StorageFaultTest` repeats the first two parts. |
| Wall clocks stepped to +5 and -5 minutes with a retention of 4 minutes; then one disk below the watermark, one full, and all three full for 15 s (200 MiB tmpfs mounts) | Nothing expired. Batches got 429 `disk` (six attempts got 503), reads went on, and the brokers recovered unaided. 103,200 acknowledged, each read once and in order. |

`bin/benchmark retention`, with LZ4, while the machine's load average was above 100:

| Round | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Disk, MiB | 236 | 261 | 238 | 264 | 264 | 249 | 271 | 252 | 246 | 245 |
| Live heap, MiB | 153 | 183 | 159 | 198 | 153 | 172 | 178 | 161 | 158 | 167 |
| Restart to ready, s | 4.5 | 9.8 | 5.5 | 7.1 | 5.3 | 8.2 | 5.4 | 9.4 | 9.5 | 14.0 |

Disk and heap are level. The restart times are too noisy to show the same, and the last three are high; they need an idle
machine. An earlier run stopped in round 4 with a replica that never caught up. That exposed the two replication bugs
that commit a6c7a27 fixes.

## Disk and heap under retention

Over ten rounds of 25 s at 100,000 messages/s with a retention of 60 s, one broker's disk use stayed between 282
and 369 MiB from the second round on, and its live heap between 186 and 213 MiB. Another broker, killed after each round,
restarted in 3.0 to 4.1 s. This is one run on one idle 32-core machine, with real tweets and the `paced` scorer without
its wait: `bin/benchmark retention --texts TWEETS.jsonl.gz`.
