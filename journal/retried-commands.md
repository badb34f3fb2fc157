# Retried and delayed internal commands

## Problem

A broker sent "retention 2 s" to a shard's leader just as their link was cut. Leadership moved, a second copy committed, and the operator got 200.
The operator then set 24 h. When the link healed, TCP delivered the first copy to the old leader, which led again, and the shard deleted its output.

The command was idempotent, which is all that the retry loop asked for. It was not ordered. A copy can arrive at any time after its call has ended:
closing the socket does not recall it, and a frozen receiver reads it when it resumes.

## Every command that is retried or can be delayed

| Command | Before | Now |
|---|---|---|
| Retention | No protection. Each shard had its own value, and a read returned the minimum of statistics up to 100 ms old. | Versioned, in the control log and in each shard. |
| Ceiling, schedule, pin | A random id, remembered for 1,000 requests. A first copy that was delayed past its 503 overwrote a later change, and so did a retry after 1,000 events. | Versioned. |
| Reading the settings | A deposed leader answered from its own state. | A read barrier, and the leader's term. |
| Match event | The same ids, so a retry after 1,000 other requests counted twice. | It carries the request count at its start, and is refused once its id may have been evicted. |
| Register, append | Ordered by the producer's sequence. | Unchanged. |
| Scores | An offset keeps its first score. | Unchanged. |
| Key reservation | It adds to a set in the leader's memory for 30 s, and replaces nothing. | Unchanged. |
| Controller proposal, agent command | Conditional on the epoch, and on the state's version or position. | Unchanged. |
| Forced move of a shard | Not retried, but a delayed copy could undo a later move. | It names the leader's term, and a later leader refuses it. |
| Topology save, recovery | Merged by version and by term. | Unchanged. |
| Load report, controller update | Not retried. They use one connection, and the next one replaces them within an interval. | Unchanged. |

## Options

| Option | Verdict |
|---|---|
| Request ids in the shards too | Not built. Ids recognize a second copy, but not a late first one. |
| A deadline or a timestamp in the command | Not built. Safety would depend on clocks. |
| Compare-and-set on the version that was read | Not built. If a timed-out change commits between a later change's read and its write, the later one loses and needs its own retry loop. |
| **A version from the control leader before the first copy is sent; the highest wins** | One more round trip to a majority for each setting and event. A superseded change was concurrent with the one that won, so its 200 is linearizable. |
| The retention only in the shards, read from all of them | Not built. Every response under `/v1/settings` would need every shard. |

Shards need the retention in their own logs, because deletion must be a function of the log. A PUT commits it in the control log, and then in every
shard before the 200. If that second step fails, `RetentionReconciler` on the control leader completes it. The same rule, that the highest version wins,
restores the control log's copy after `recover`, and adopts a value that release 0.1 stored only in the shards. Where those disagree, the longest wins.
