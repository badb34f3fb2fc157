# Scoring by a chunk's holders

## Problem

With [lanes](lanes.md), a shard's leader has only references, so the broker that stores a chunk must have it scored. The [stripes](shared-dispatch.md) could not do that:
they were fixed blocks of offsets, which each replica read from its own log. They also lost a third of the work in flight when the leader failed, and a leader without workers stalled its shard.

## Options

These were compared on paper; only the bold ones were built.

| Question | Options |
|---|---|
| How does a holder get an inline chunk? | From its own replica, which makes it wait for the commit to reach it, and ties scoring to its disk. **In the call,** which costs the leader 35 bytes a message, about what it no longer sends to workers. |
| How do scores return? | As the answer to each request, which delays a chunk's first score until its last, and needs a second mechanism to tell a frozen holder from a busy one. Pushed by the holder, which needs acknowledgements. **One call in flight per holder, every 20 ms or with new chunks.** Its timeout is the failure detector, and an idle holder gets no call. |
| Who shares inline chunks? | All three replicas, as before. **Only the two followers.** The leader has the most other work, and its successor is one of the two, so it computes the same assignment and finds every score. |
| Does a slow holder keep its chunks? | Yes, and the first answer wins: after an outage of the fleet, every holder would score the whole backlog. **No, they are cancelled.** A chunk that has just moved is not moved again for 2 s, or a text that hangs the scorer would move for ever before it is parked. |
| One feed, or one for each request? | One for each request cannot fill a task from many small entries. One feed puts moved chunks behind newer ones. **A new feed only for chunks that arrive after later ones.** |

A holder's scores are keyed by the record's checksum, which covers offsets and content. So they need no fencing by term to be right; the term only keeps a deposed leader from taking a successor's answers.

## What the simulation found

`ChunkAssignerTest` runs a leader and six holders in virtual time, through 60 seeds of random faults. My first rule moved a chunk as soon as its holder reported no workers and another reported some.
At the end of a fleet's outage, holders report their workers at different moments, and 400 of 600 messages were scored twice. A holder must now stay without workers for 300 ms.

## Limits

A holder loses its chunks when later scores have waited 600 ms for it, and 600 ms more for each holder that is already excluded. One that returns nothing loses them after 1.2 s. I first allowed 10 s, because an outage of the scorer looks the same; the limit now grows with the square of the excluded holders instead. When the workers, and not a broker, are the bottleneck, this rule still excludes
up to four of twelve holders, for nothing. [The runs on separate machines](lanes-at-scale.md) show that. The gain of this design by itself, against the stripes, was not measured.
