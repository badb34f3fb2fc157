# The replayer and its audit

## Problem

Every live run is audited, at up to 1,200,000 messages/s with 80% on one shard. A reference night has over 300 million messages, so a set of all ids does not fit in memory. The replayer often shares a machine with the cluster, so its CPU use distorts the result.

## Decisions

**The id is an address.** A message's id is `RUN-BATCH-INDEX`. The ledger keeps 17 bytes per message of an open batch, and forgets the batch once it is acknowledged and has fully appeared. A record of a forgotten batch is a duplicate, or a refused message; one bit per batch says which. Rejected without building: one bit per message, which cannot check order or content, and checking a log afterwards, which writes the whole output to disk.

**Order by a counter.** Sends and acknowledgements draw ticks from one counter. Each key remembers the latest send among its records so far. A record whose batch was acknowledged before that send is out of order. If the acknowledgement has not arrived yet it will be later than that send, so the check never waits.

**The second consumer samples.** Reading everything twice would double the output load of the system under test. The first consumer keeps a hash per 4,096 records. After the run, up to 16 evenly spaced blocks per shard, and those around the longest stall, are read again from every broker. Small runs are compared in full.

**One match per batch.** Admission spares matches that are not bursting, and a mixed batch would hide that.

**Stripes for the hot shard.** 480,000 records/s of about 250 bytes are 120 MB/s, more than one connection between small machines may carry. `stripe=i/n` gives each connection every n-th block of 1,024 offsets, and the replayer merges them in order. It is off by default because each stripe makes a broker read the whole shard.

**Split by shard, not by match.** Each part then sees all of its keys' sends and all of its shards' offsets, so no check is weakened, and no latency spans two clocks. Splitting by match would make every part scan every shard. Parts store their counts per latency, because percentiles cannot be merged.

## Measurements

One shared 32-core machine, three brokers, `paced` workers with no wait, real tweets as texts, 80% on one key, `-Xmx768m`. Other jobs held the load average at 130 to 430, the cluster fell tens of seconds behind, and **every run missed the contract**. The runs measure CPU and memory, not a sustained rate.

| Offered | Options | Messages | Process CPU | Per message | Audit |
|---|---|---|---|---|---|
| 1,200,000/s | `--stripes 2` | 31,666,922 | 113 s | 3.6 µs | clean |
| 600,000/s | `--stripes 3 --compress` | 15,833,461 | 102 s | 6.4 µs | clean |

At 3.6 µs, 600,000/s extrapolates to 2.2 cores. Gzip adds about 80% on the client alone, so it is off by default. Resident memory was under 1 GB while the output was 16 s behind.

While about 420,000 records/s arrived, the hot shard's two decoding threads used 0.34 cores together and its audit thread 0.19. By extrapolation one decoding thread saturates near 1,200,000/s in total, so use at least two stripes at that rate.

## Failures

- `merge-replay` could not read its own files. The wrong guess was that Jackson finds the subtypes of a sealed interface by itself. A round-trip test caught it.

## `record`

The recorder counts the scored output, which is exact but lacks refused messages. The status has each match's offered rate, but smoothed and only for the busiest matches, and mixing the two would count a drained backlog twice. The recorder keeps the exact counts and warns when the cluster refused or delayed messages.

## The audit's fields

| Report field | Counts |
|---|---|
| `lost` | Acknowledged messages that never appeared. |
| `duplicated` | Second appearances of a message. |
| `reordered` | Per key: a producer's messages out of order, or a message after one that was sent after its acknowledgement. Also each block of output that a second consumer read differently. |
| `key_state_errors` | A gap in `key_sequence`, a `key_score` that does not recompute, or a key in the wrong shard. |
| `unexpected` | A refused message that appeared, a changed message, a score outside [-1, 1], or a gap in `offset`. |

A second consumer reads up to 70,000 records per shard again from each broker. With `--part`, clock skew only shifts a part's load.
