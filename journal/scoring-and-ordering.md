# Scoring apart from ordering

## The problem

The output must keep each key's order and carry a running score per key. A worker scores about 1,000 messages a
second. In public traces of real matches, one player is named in up to 80% of a burst. At the ceiling of 600,000
messages/s that is 480,000/s on one key: the work of 480 workers.

## Options

The first three were rejected by arithmetic and were not built.

| Option | Highest rate of one key | Why not |
|---|---|---|
| One key, one worker, as in Kafka Streams and Flink | 1,000/s at any fleet size | It misses the contract by a factor of 480. Growing the fleet also moves keyed state at the peak. |
| Split a hot key into sub-keys | the fleet's rate | It gives up the key's order. `key_score` is an exponential average, which depends on that order. |
| Score first, then append message and score together | the fleet's rate | One commit fewer, but an acknowledgement would wait for a worker, so a lack of workers would hold messages unsaved in memory. |
| Fix the order in the log, score anywhere, commit the scores in log order | the fleet's rate | Chosen. |

The choice rests on the two steps' costs. The model takes about 1,000,000 ns a message and needs no state. The keyed
step needs the order, and a replica's whole work for a message, including that step, is a few hundred nanoseconds
([storage-format.md](storage-format.md)). So one thread keeps up with thousands of workers, and workers hold nothing
that has to move when the fleet changes.

## Why scores go through the log

Replicas could not score for themselves even at three times the cost: the int8 model's result depends on the other
texts in its batch. A message that is scored twice, after a reissue or a leader change, gets two different scores. The
log picks one. A `Scores` command names its first offset, and applying it takes only the part that extends the scored
prefix. Repeats, overlaps and gaps therefore change nothing, and output that a consumer has read never changes.

`key_sequence` and `key_score` are not in the log. Each replica derives them, and Java's floating-point arithmetic is
reproducible, so they agree bit for bit. `ShardStateModelTest` compares the replicas' files byte for byte.

## What it costs

- A second commit before a message is readable. Scores ride in the entries that carry new messages, at 4 bytes each,
  so under load they add no entry ([entry-batching.md](entry-batching.md)).
- Head-of-line blocking: one overdue task holds back its shard. The dispatcher reissues such tasks.
- A new leader scores again whatever was scored and not committed.

## Two details that are easy to get wrong

An entry can fail while its broker stays leader, as in a leadership transfer that is abandoned. If the leader dropped
scores once it had proposed them, every later score would lie beyond a gap and the shard would stop. `PendingScores`
keeps them until they are applied, and proposes them again after any failure.

The leader does not hand blocks to the dispatcher from the apply thread. `FeedWriter` reads them from the message log.
That costs the leader a second decompression, and makes three cases one: new messages, a backlog too large for memory,
and a new leader that starts in the middle of a block.
