# Review of the failover and write-path changes since 0.2

A model's independent reading of failure detection, dispatch by all replicas, client failover, thread handoffs, key reservations, parsing and readers, beside
Ratis 3.3.1's source. It also covers the fixes of the [storage review](storage-review.md) and the [retry review](retry-review.md).

## Found and fixed

Each has a test that failed before its fix.

| Fault | Fix |
|---|---|
| **A shard stopped scoring until its next election.** A follower that had taken over a stripe midway became the leader. The merger dropped its scores, because they followed a gap. Once another follower had filled the gap, the leader told it to skip them. | In each cycle the leader merges what its own feeds hold, as it does for a follower's. This replaces the single repetition at an election. |
| **The same stop**, if a delayed entry from the leader's previous term committed scores. The feed skipped them, and the merger waited for them. | A leader's feeds follow only its merger. |
| **A wrong 413.** Reservations were pruned only after a refusal, so scored keys counted twice. From 40% of the key limit, producers were charged for their share of the reserve, which they then lacked when free text filled the shard. | Pruning precedes any request that may reach the reserve. |
| A flush that was queued before a truncation left the replacing segment's name unsynced, so a power loss could drop acknowledged entries from that replica. | A segment that starts after the flush index is new. The flag is gone. |

`ShardRouterTest.newLeaderResumesScoringInsideABlock` hung because of its fake dispatcher, which accepted 70 messages and never scored them. It relied on a
new leader opening a new feed. Feeds now outlive a short loss of leadership, so the fake now holds those scores and releases them.

## Examined and dismissed

| Suspicion | Why it holds |
|---|---|
| A forced election loses an acknowledged entry | It is an ordinary vote through the guard. Ratis refuses the request after a change of term, and `verifyReply` refuses an append that the change overtook. |
| A heartbeat commits an unchecked entry | Without a previous entry it carries no commit index. |
| A fetched score or model lands on another offset | Followers dispatch only applied messages, both arrays are sliced together, and the merger takes only what continues a stripe. |
| A delayed entry sets a clock back | The state takes the maximum of each. |
| A direct socket write interleaves with Netty's | It requires that no frame is queued, under the lock that queues them. |
| The shared timer misses a request | A request is stored before it schedules, and the timer is cleared before it scans. |
| The batcher loses a wake-up inside Ratis | It looks for work again before it parks. |
| Readers deadlock on an encoding lock | Its holder already has its core. |
| The ASCII prefix hides invalid UTF-8 | It ends at a character boundary. |
| The headroom of the body budget is negative | The configuration requires twice the largest body. |

## Left

- **A retry across the upgrade from 0.1 can still duplicate or lose keys that are not in NFC.** Marking such batches in their hash would detect the retry, but
  0.1 and 0.2 stored the same hash, so it would refuse 0.2's correct retries. It remains an upgrade step.
- **Rewinding the Kafka sink into its last batch repeated that batch's rest.** Only an operator sets such an offset. [Fixed later](kafka-connect.md#rewinds).
- `CatchUpThrottle` had no minimum rate. On a slow link, a replica could stay behind for as long as live entries queued. [Fixed later](catch-up.md#a-limit-on-yielding).

The last one comes from reading, and was not reproduced.
