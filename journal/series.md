# Series in the shard's state

## Problem

A broadcaster puts a curve on screen, and Headstart gave only raw records: 600,000 a second, from which a hand-written aggregator would
have needed 13 cores at the peak. The curve must be exact through every fault, equal on all brokers, and outlive the messages.

## Where to aggregate

| Option | Verdict |
|---|---|
| A consumer inside each broker | It decodes every record a second time, needs checkpoints of its own, and has to agree with two other copies. |
| The apply thread, where each score already meets its key | Chosen. It adds one array lookup and five additions per message. Replication, snapshots, repair and upgrade come with the shard. |

Messages are scored in log order, and `received_ms` never decreases, so a shard has exactly one open second. There is no watermark
protocol: the open second is that of the oldest unscored message, or of the latest entry. A closed second is one record in a further
`SegmentLog` whose offsets are Unix seconds, so the existing page index is the time index, and `MatchIndex` skips other matches' days.

Sums are doubles that are added in log order, and a reader adds shards in shard order. Fixed point was the first idea, because it is
associative; but 2^32 units overflow 64 bits after 2 billion messages, which is an hour at the peak.

## Time

`received_ms` first looked like `max(previous, leader's clock)`. One leader with a clock an hour ahead would then freeze its shard's time, and
every series, for an hour. So a leader takes the median of the brokers' clocks. The first version of that used each peer's reading as it arrived,
which is late by the network's delay: on one machine a record could seem to be received before it was sent. Now a reading only bounds a peer's
clock, and each peer votes for the time in its bounds that is nearest to the local clock. If most clocks step back, time runs at half speed.

An idle shard wrote an entry 1 s after its previous one, so a quiet match's row could wait a further second for an unrelated shard. The idle
entry is now written at the start of each second.

## Upgrade

Two replicas can start the new release from different snapshots and replay different old entries. If the new code wrote new records for those,
their files would differ, and a repair would mix them. So an old entry still gives the old record, with the old `key_score` formula. `lang`
needed no version: a message cannot start with a 0 byte, so that byte marks it.

## Followers

A scores stream has a thread and up to 1 MiB of buffers, which 5,000 followers cannot have. A series stream runs on its connection's event loop
with 16 KiB. All followers of one series wait for the same second, so they share one call to each shard's leader. Pages were 4,096 rows at
first; 6,000 clients that stop reading could then have held 8 GB, so they are 128.

## Browsers

An `EventSource` ends for good on any status but 200, so a 503 becomes an event stream that ends at once. Keep-alives stay comments, although a
script cannot see those: a named event would reach every simple parser as a row. The example therefore changes broker after 3 s without a row.
Cookies were rejected for tokens, because they need a login route and third-party cookies; a query parameter ends up in logs, so it takes no
token that can write.
