# Series by tag

## Problem

A match's line stayed near zero through two winning goals, because it averaged both sides' fans. Messages needed tags, and series by tag had to be exact and final on all replicas and
shards, with at most 64 values of a tag in a match. Messages without tags were to cost nothing more, and two tags at most 15%.

## Getting tags to the apply thread

A replica counts series without decompressing a chunk, and with lanes it does not have the chunk. So the broker that writes a chunk lists its labels (tags and language) after its keys: the distinct
labels, the distinct combinations, and a packed index for each message. That is one hash lookup for a message with labels, and one comparison for a message without.

The list has all tags, and not only those in `series.tags`. Otherwise the writer's setting and the leader's would both have to agree, and they differ during a rolling restart. The price is that a tag
with a new value in each message is stored twice, and with lanes once in the shard's log.

Nearly every second has one model. A record names that one in its header, and its totals are the match's less those of other models. So `by=tag:model` adds no row and no work per message.

## The first 64 values on several shards

A match's messages are spread over all shards, and each sees the values in another order. If each shard keeps its own first 64, one value can have a row on one shard and be in `(other)` on another, and its
sum is wrong. The options were compared on paper.

| Option | Verdict |
|---|---|
| Each shard keeps more, such as 1,024 | No number is enough: a shard can see any count of values before one that another shard saw first. |
| Name only the values that every shard lists | A value's rows would stop when some shard fills up, and a match could have far fewer than 64. |
| Ingress registers new values with one shard before it appends | Exact, but every write with a new value waits for a further commit, and fails with that shard. |
| Store every value, and fold when reading | Exact, but a tag such as a user's id would store a row for each message for 30 days. |
| **The same, until the shards have agreed** | Chosen. The write path does not change, and one shard needs no agreement. |

Each shard lists its first 64 values with their first seconds. Order all entries by second, then by index in the list, then by shard. A value that a shard saw after its list was full comes after 64 others,
so the match's first 64 are among the lists. Later entries sort after earlier ones, so the result for a second cannot change once that second is final everywhere. A reader merges the lists and
folds the other values. A shard with a full list stores further values by themselves, until its leader commits the merged list; that command only saves space, and may come late or never. Shards do not fold stored rows when reading, even once they could,
because another order of additions would change the last bits of a final mean.

The lists hold 64-bit hashes, so one takes at most 1 KiB whatever the values' length.

## Limits

Three limits keep memory bounded, and [the docs](../docs/series.md#limits) state what each gives up: the lists of a shard, the undecided rows of a second, and all rows of a second. I added the last one after
computing that 1,000 matches with 64 values of 256 bytes in eight tags make a series record of 160 MB, on every replica at once.

On three shards, 377,000 messages in 1,000 matches each had eight new values of 256 bytes and a new language. Three matches that I read had 65 values and their exact counts, and each broker's heap held 370 MB after a collection.

A shard drops a match's list when its own last labelled row expires. If the match continues on other shards for longer than the series retention, and has more than 64 values without an agreement, the choice
of the 64 can change then. Each row is still exact.

## A changed setting

The leader's `series.tags` is in each entry, and a second keeps that of its first scores. Shards switch at different seconds, so a sum over them could be partial. I first planned a history of the setting in each shard, but that would hide
the first hour-long row of every new cluster. Instead a record names the tags that it counted, and each match's section tells whether it had tags at all. A reader omits only the intervals that really may be partial.

## Cost

All figures are from one machine with 32 cores and a load average of 35 to 300, with real tweets, 80% on one key, and two tags of 2 and 20 values. On such a machine equal runs differ by 25%.

| CPU time of one thread, ns a message, three runs each | Before tags existed | No tags | Two tags |
|---|---|---|---|
| Parse JSON | 312 to 409 | 327 to 454 | 639 to 713 |
| The same with the cache below | | 297 to 446 | 397 to 649 |
| List keys and labels, and compress | 419 to 506 | 409 to 552 | 623 to 674 |
| Validate and list a binary batch | 255 to 346 | 273 to 379 | 466 to 526 |
| Apply, on each replica | 172 to 234 | 202 to 256 | 285 to 291 |
| Stored bytes | 40.3 | 40.3 | 44.8 |

The first two columns overlap in every row, so these runs show no cost without tags, and cannot exclude one of about 10%.

Parsing was the largest addition: four short strings, copied and then checked. A body repeats few tag objects, so the scanner now looks up the object's JSON bytes in a table of the body, and skips both steps on a hit.
In three alternating runs that took the median from 633 to 404 ns.

| `ingest`, ns of all brokers a message | No tags | Two tags | Difference |
|---|---|---|---|
| JSON, without the cache | 4,148 | 4,686 | 13% |
| JSON | 4,697, 3,906, 4,023, 4,319 | 5,477, 4,202, 4,380, 4,099 | 7% (-5% to 17%) |
| Binary, in that first run | 3,229 | 3,770 | 17% |
| Binary | 3,848, 2,989, 3,181, 2,787 | 3,629, 3,565, 3,386, 3,355 | 9% (-6% to 20%) |

The means are within the target, but single pairs are not, and no run had a consumer or an idle machine.
