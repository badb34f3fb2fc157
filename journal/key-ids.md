# Numeric key ids

## The problem

With 110,000 keys, applying a score cost 3 µs on each replica, against 0.08 with one hot key, and a million keys spent half of the CPU in garbage collection.
A chunk with more than 256 keys had no key list, so every replica decompressed it. A run of scores ended at 256 keys, and each of its keys got a new row object, a
reinsertion into a linked map, a decoded and normalized match name, and a search in a tree. A shard count is permanent, so it could not be chosen before this was fixed.

One shard must apply 3,000,000 messages/s over 27,000 keys, which is 333 ns each. The bound is memory latency. A key has state in about ten arrays, 27,000 keys take
about 3 MB, and a core has 512 KB of its own cache. Ten dependent misses of 30 to 100 ns exceed the budget, so they must overlap.

## The design

- **A chunk always lists its keys:** the distinct matches, the distinct players, and bit-packed indexes, compressed if the names exceed 1 KiB. With 1,000 Zipf matches of 27 players that is
  under 5 bytes a message. Replicated ids in place of names would be shorter, but a writer would have to ask the shard first, so they were not built.
- **Ids never leave a replica.** `KeyDictionary` numbers keys and matches through a hash table with a random seed and one byte array for all names. The key table, the open second of the series
  and the current run are arrays by id. An id is free once neither the key table nor the open second holds it.
- **A checkpoint copies arrays,** and the segment thread encodes them.
- **Ingress caches 64-bit hashes** of the accepted keys, and asks its own replica before it asks the leader.
- **Entries of earlier releases keep their rules.** `ManyKeysTest` has the checksums of the score and series files that the previous code wrote for them.

## Results

`ManyKeysBenchmark` in a loop, with the brokers' JVM options and real tweets: nanoseconds of thread CPU per message, including the segment writes that a broker leaves to another thread.
**One machine at a load average of 88 to 168**, alternately. Other processes evict the shared cache, so an idle machine should be faster.

| Keys | Release 0.4 | With ids | With the collector and compiler: 0.4; with ids | Pause for a checkpoint, ms: 0.4; with ids |
|---|---|---|---|---|
| 66, with 80% on one | 122, 130, 130 | 127, 115, 109 | 203 to 250; 167 to 179 | under 1; under 1 |
| 27,000, Zipf | 1,856, 1,579, 1,691 | **424, 365, 348** | 1,753 to 2,054; 527 to 621 | 20 to 23; 1 to 2 |
| 1,000,000, uniform | 4,063, 4,172, 3,743 | 1,494, 1,436, 1,663 | 10,285 to 10,929; 1,468 to 1,972 | 283 to 382; 14 to 18 |

A hot key allows 8 million/s, and a million keys 600,000 to 700,000/s with no margin. **The Zipf mix reached 2.4 to 2.9 million/s, against a target of 3.**

| Step, with 27,000 keys | Nanoseconds, at a load of 30, under the profiler |
|---|---|
| Ids and arrays, with one loop over the messages | 489 to 626 |
| A loop for each array over a whole chunk, without unpredictable branches | 305 to 423 |

I expected the first step to take about 100 ns. Its profile was flat, with each sample on the first access to another array: the misses were serial, because a mispredicted branch
or a dependent load lay between any two. What remains is flat too. The largest parts are each match's latency buckets, the list that orders keys by age, and the match index, at 8% to 14% each.
Runs of 32,768 would share more keys, but a read that starts inside one must fold it from its start, so they were not tried.

| Bytes per message, with 27,000 keys at 40,000/s | Before | Varints and longer runs |
|---|---|---|
| Score runs | 19.9 | under 12 |
| Series | 10.1 | under 4 |

Series stay for 30 days and messages for one, so they were most of the disk. Zstandard would shrink them further, but replicas with different library versions must write equal files.

## What the whole cluster pays

`bin/benchmark keys` at 600,000/s, at a load of about 100, used 3.8 cores with the Zipf mix, and 2.8 and 2.3 with three matches, before and after it: **1.5 times, against a target of 1.25.**
The profile had the apply threads at 32%, HTTP at 29%, and the controller at 13%, which runs the detectors for 64 matches on each of three replicas. The sampler's linear search, another 5%,
has since been replaced. The detectors' cost does not grow with the rate, and was left alone.

## A leader that resigned under a backlog

An entry could hold 262,144 scores, and four are in flight. With many keys they can take longer to apply than the 600 ms after which a leader resigns as too slow, and each successor
meets the same backlog. A run on a starved machine had 13 such resignations in 82 s; the entries' sizes were not recorded. An entry now holds 65,536. That costs no throughput, because a full entry does not wait for the pacer.
