# Deduplication

## The problem

A producer resends a batch, to any broker, until it gets a final answer. Attempts can overlap, and a paused broker can
deliver one 90 s late, after the producer has moved on. A batch spans shards, which commit independently. Still, 200
must mean that every message appears once, and 409 and 429 that the attempt saved nothing.

## Options

These were compared by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| Remember message ids | `id` is optional, and a day at 40,000/s is 3.5 billion ids. |
| Each shard checks (producer, sequence) alone, in one commit | A reused sequence with another body can land on shards that the first body did not touch. They save it, so it is either acknowledged or half saved behind a 409. |
| Log the whole batch on the home shard, which forwards it | One commit before the acknowledgement, but every byte is replicated twice. And two producers with different home shards could be forwarded in the opposite order to their acknowledgements. |
| Two-phase commit over the shards | Atomic, which is not promised, and a prepared batch of a dead coordinator blocks its shard's output. |
| Register on the home shard, then append with a check on each shard | Chosen. Two commits in a row; the first is about 40 bytes. |

## Cases

| Case | What happens |
|---|---|
| Two attempts at once | One registration is new and one a retry. Both append every part. Each shard saves the first to arrive. Both get 200. |
| A broker dies between two shards' appends | The retry appends all parts again, and only the missing ones are saved. A retry must not answer 200 from the registration alone. |
| An attempt is delayed before its registration | 409, with nothing saved. |
| An attempt is delayed after its registration | A shard that has a later sequence saves nothing. A shard that has this sequence sees a retry. |
| The router sends a command to an old and a new leader, and both commit | The second is a retry. |
| A retry arrives during overload or at the disk watermark | Ingress asks the home shard's leader before any 429, and lets a registered batch through. A local replica could be too stale for that. |

The obvious rule for a shard, "a sequence up to the latest is a duplicate, so succeed", loses acknowledged messages in
two ways:

1. A producer breaks the protocol and sends sequences 5 and 6 at once. Both register, 6 is appended first, and 5 would
   be dropped behind a 200. One record per producer cannot tell this from a late duplicate, so the append fails. The
   answer is 503, not 409, because other shards may have saved their parts.
2. Shards expire a producer by their own clocks. If the home shard has forgotten it and another has not, a restarted
   producer with the same sequence and a new body would be dropped behind a 200. So each shard compares the body hash too.

The same table class serves both steps, since both ask the same question.

## Expiry

Producer records were first meant to last exactly the retention period. With a retention of 20 s, a broker that is
paused for 90 s then delivers an attempt that every shard has forgotten, and it is saved twice. `min_state_retention`
(10 minutes) is the floor that prevents this. The router also sends nothing once an operation's timeout has passed by the
monotonic clock, which keeps running during a pause.

## Limits on keys and matches

A refusal must come before anything is saved, but a key belongs to a shard that the registration does not visit.

| Option | Verdict |
|---|---|
| Refuse in the append | Other shards have saved their parts by then. |
| Compare with key counts that brokers exchange every 100 ms | No round trip, but the burst allowance admits over a million messages before the counts react, and each can have a new key. |
| Commit new keys on their shards first | Exact, but a third commit, just when a goal brings new names. |
| Reserve new keys in the leader's memory | Chosen. A batch of recently seen keys costs one set lookup per distinct key, and any other one round trip without fsync. A leader change forgets the reservations. |

## Expiry during an outage

"Idle" was measured by each shard's log clock. With a retention of 15 s and the home shard without a majority for 18 s, a producer
that retried without a pause got its message twice: no retry passed registration, so the shard that held the message saw an idle
producer. The home shard forgot it too, because a new leader adds the time without a leader to the log clock.

| Option | Verdict |
|---|---|
| A longer `min_state_retention` | Only moves the outage length at which it fails. |
| Ingress refreshes the rows on the other shards when registration fails | A new command. It misses the outage of the data shard itself, and retries that end before parsing. |
| Suspend expiry until every shard has been available for a whole retention | No format change, but one election a day would stop expiry for good. |
| A second clock in each entry, which advances only while every shard has committed within 2 s | Chosen. It covers the home shard, the shard itself, and a pause of all brokers. |

While a shard is lost for good, no producer expires; the producer limit bounds that. A producer that reaches no working broker for a
whole retention is still idle as far as the cluster can know.
