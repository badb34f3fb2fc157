# Auditing one shard from several machines

## The problem

One machine cannot send 3,000,000 messages/s and read them too. A replay's parts divided the shards, but a hot key has one. When each part read all of it, every machine saturated, and the brokers served the output seven times.

## Options

| Option | Verdict |
|---|---|
| Each part reads a stripe | Rejected. `key_score` and the order need consecutive records. With 27,000 keys, a summary of a block's edges is as large as the block. |
| Brokers filter by producer | Rejected. Stored records do not name it. |
| Ids carry the time and a checksum, and the merge compares sums | Rejected. One batch with an unknown outcome spoils a sum, and a count for each batch is 20,000 lines a second. |
| **Ids carry the message's number in the trace, and one part reads** | Chosen. Every part has the trace, so the reader knows each message's key, text and scheduled time exactly. It logs the numbers that it missed, senders log those that were refused, and the merge subtracts. |

An id also has its part, producer and batch, and how many of the part's batches had their outcome before it was sent. That checks the order within a part. The order between two parts' acknowledgements is not checked.

## What else limited the replayer

- **Stripes.** With lanes, a block takes a round trip to the shard and another to the slowest lane. With 24 stripes, the reader got about 3,200,000/s while its machine was half idle. It now opens one for each 62,500/s, up to 64.
- **Turns.** Parts took turns every 5 ms, so each part's 222 producers had to send a batch for each of 1,000 matches, and a batch waited about a second for a producer. A turn now lasts about 1,000 messages.

One reader on 8 cores, which also sends a small share, now audits about 4,500,000 records/s. Beyond that its machine is saturated, and only the cluster's own count of late messages is a measurement.
