# Limits that one client cannot exhaust for the others

## The problem

4,000 messages with a room id in `match` filled `max_matches_per_shard` (1,000). Every new match then got 413 for a day, and status
showed nothing. Free text in `player` did the same at 100,000 keys, and a producer id per request at 100,000 producers.

## Producers

A producer has a row on its home shard and on each shard with its messages, so two million ids are up to eight million rows on a
broker. The sizes below are estimates; only the last option was built.

| Option | Memory | Checkpoint per shard, every 10 s | Verdict |
|---|---|---|---|
| Raise the limit | 1.6 GB | 170 MB | Does not fit a 2.5 GiB heap. |
| Evict the oldest producer | small | small | A flood of ids would turn another producer's retry into a duplicate. |
| 128-bit hashes in primitive arrays | 430 MB | 110 MB | Each snapshot copies it on the apply thread. |
| Mark a batch complete on its home shard, and drop the other rows | 400 MB | 40 MB | A third commit for each batch. |
| Move all but the latest 32,768 rows to segment files, with an index in memory | 130 MB | under 5 MB | Chosen. |

Segment files already have checksums, repair, incremental snapshots and expiry. The index holds a 32-bit hash and an offset, and a hit
is confirmed against the id on disk, so deduplication stays exact. The index is not part of the replicated state, which lets each
replica use a random hash seed.

- A first design counted archived rows. With more active producers than resident rows, each batch adds a row, and that count
  would have locked out new producers. Each row now names the row that it supersedes, and the index holds one slot per producer.
- Replaying a version 2 entry must archive nothing. Otherwise replicas that upgrade from different snapshots write different files.
- The cost: a returning producer reads one 512 KiB page on the apply thread, and a restart reads the archive once.

## Keys and matches

A new real match and a room id look the same at their first message.

| Option | Verdict |
|---|---|
| Evict the oldest key | `key_sequence` would restart while earlier records are readable: a wrong answer. |
| Archive keys as well | At 40,000 free-text players a second, any limit is reached in minutes. |
| A fixed quota per match or producer | Refuses a legitimate large match while the shard is empty. |
| Keep the last fifth of each limit for sources that have used little | Chosen. Nothing changes below 80%. |

The key limit rose to 125,000, so one match can still have 100,000 keys on a shard. A match costs little more than a key, so its
limit rose to 25,000. The 413 lists the lines at fault, so a producer can resend the others. Bisecting the batch in the client
would have needed about nine commits per bad message, and counted each attempt against admission.
