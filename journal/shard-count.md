# One shard, and an entry every 25 ms

## The problem

At 40,000 messages/s, three brokers used about 2 cores for work that needs 0.05. Each of three shards committed 100 entries a second whatever its load, and each batch called every shard.
The baseline is most of a night, so this was most of the brokers' CPU. More shards do nothing for the peak, because one key has 80% of it.

## Options

`limit --rates 40k/s,40k/s,40k/s` with real tweets, third step. **One run each, on one machine at a load average of 30.** The last two ran side by side, a minute after the first, and also have binary ingest.

| | Mean cores | Of those, the compiler | Ratis and apply | Wake-ups a second | p99, ms |
|---|---|---|---|---|---|
| Release 0.4: three shards, 10 ms | 2.11 | 0.31 | 0.94 | 15,700 | 63 |
| **One shard, 25 ms** | **1.14** | 0.30 | 0.26 | 4,700 | 104 |
| One shard, 50 ms | 0.99 | 0.19 | 0.17 | 4,000 | 174 |

The first steps, with the compiler at its busiest, were 4.02, 2.48 and 2.34 cores. The target was half of 0.4, and the default reaches 54%. About 0.2 of its cores are fixed cost outside the log:
polls, reports and the controller on each replica.

50 ms saves only 0.1 cores outside the compiler, and a producer with one batch of a fixed size in flight would get only 20 batches a second. In 0.4 it got about 50, from two rounds of 10 ms.
One shard needs one round, so 25 ms gives it 40. So 25 ms won.

**A lone producer gains nothing from a wait,** because no other command can share its entry. Each command of the recent entries therefore earns 10 ms of the interval: one producer waits 10 ms, two 20,
and more the configured time. A quiet shard appends at once, as before. An entry with 1 MiB of commands or 65,536 scores does not wait, which removes the limit of about 80 MB/s for a shard.
The commit index used to wait 12 ms for the next entry, and now waits 1.25 mean gaps, so the longer interval adds no empty appends. The gains of these three rules were not measured apart.

I considered ending the wait once every producer of the previous entry has returned. But the Java producer always sends again at once, with larger batches when it waits longer, so that rule would keep the
shortest interval exactly where a longer one is free.

## Failovers

`failover --rate 200k/s --faults crash,pause`, one run each, at a load average of 70 to 100. All four held the contract with a clean audit and no late message.

| Longest stall; p99, in ms | One shard | Three |
|---|---|---|
| Leader killed | 396; 493 | 511; 563 |
| Leader frozen | 443; 453 | 402; 293 |

**Not repeated: 600,000/s on 4-core machines,** where [one shard once had 81% on time](thread-handoffs.md) after a kill, and a failover with 27,000 keys. With one shard, a leader's failure
stalls every key, and one thread on each replica applies all scores. That thread [reaches 2.4 to 2.9 million/s](key-ids.md) with 27,000 keys, four times the ceiling.

## Existing clusters

A changed default must not reach a cluster whose file never named the count. So `cluster.shards` is now optional. Without it, a broker takes the count in its stored topology, and one with an empty disk
takes that of the first peer that answers, through the restart that a restore already uses. A value that differs from the cluster's is still an error. Treating the value 1 as unset would have needed no new type,
but would have ignored an operator who asks for one shard.

The limits on producers, keys, matches and parked records are per shard, so their defaults tripled. An existing cluster of three shards gets three times its former limits.

## Through a failover on small brokers

One shard had held only one of three failovers on hosts that withheld CPU, with no control. So `burst --scenario steepest-burst --fault pause` ran with each broker pinned to **2 cores** of an idle 32-core machine,
with real tweets and `paced` workers of 7,800/s. Three runs of each count alternated, and all held the contract with a clean audit.

| | Burst p99, ms | Mean cores of all brokers | Busiest 5 s |
|---|---|---|---|
| Three shards | 907, 547, 623 | 2.65, 2.41, 2.41 | 4.7, 4.7, 4.3 |
| One shard | 727, 987, 627 | 1.60, 1.54, 1.54 | 2.9, 2.9, 3.1 |

One shard stays the default. These brokers shared a disk and had no network between them, which on separate machines takes up to another core.
