# Review of the data path and the replaced tests

A model that wrote none of the changes since release 0.1 read the new data path, and every test of 0.1 that had been changed or deleted.

## Output caches and `recover`

`LineCache` and `ChunkIndex` assumed that an offset's record never changes, but `recover` reuses the offsets of lost messages. A broker
that kept running served the abandoned lines with 200, and a filtered stream could skip the new ones. Only the chosen option was built.

| Option | Verdict |
|---|---|
| Clear the caches when the topology gains a recovery | A read from the new leader can arrive before the topology does. |
| Cache on the `SegmentRecord` object | Each read from another broker decodes new objects, so streams would share nothing. |
| Compare the checksums of the stored records | Chosen. Two binary searches per lookup, not measured. The checksum covers the offset and the log clock. |

## A key limit after an unknown outcome

A 413 for a key limit still stopped the Java `Producer` if an earlier attempt of that batch had timed out. Resending the other lines under
the next sequence would duplicate them if the delayed attempt then passed the limit. The client now sends an empty batch under the same
sequence. A 200 means that no earlier attempt can be saved. A 409 means that one is registered, and its retry is never refused.

## Retries across the upgrade

NFC can move a key to another shard, and each shard deduplicates whole blocks. So a batch that 0.1 saved without acknowledging it can lose or
repeat such a key's messages when it is retried after the upgrade. This follows from the code and was not reproduced. The upgrade steps stop
the producers first.

## Checks that were lost

| Check | Now in | Mutation that it detects |
|---|---|---|
| When a replica stops and is deleted (`ReplicaAssignmentTest`) | `ReplicaLifecycleTest` | Deleting on an old report; trusting a deposed leader |
| A former member rejoins only at its floor (three pinned seeds) | `ReplicaLifecycleTest` | Rejoining at once outside the group |
| The one-poll lag of reads | `ShardTableTest` | Using the latest count |
| A peer's address change, and no peer after closing (`PeerTableTest`) | `PeerRpcTest` | Ignoring the closed state |
| Duplicated packets | `SimulatedNetwork`, 2% of packets | None tried; 2,500 seeds pass, and the six planted bugs are still found |
| `feedback` at its defaults | `AlertTest` | None tried |

The rewritten `RejoinGuardTest` fixes the state at `CATCHING_UP`, so it did not keep the pinned seeds' case, as [cluster-core.md](cluster-core.md) says.
The simulation test runs 120 seeds, where its two predecessors ran 2,500 of a smaller model. After one burst, `feedback` at its defaults keeps
123 workers hot for over an hour, where 0.1 kept fewer than 50; that is the cover for `unwarned_rise`.

## Suspicions that were wrong

| Suspicion | Evidence |
|---|---|
| A generator became easier | `reference-night`, `back-to-back` and `real-shapes` are byte-identical to 0.1's for seed 1001. |
| A baseline became more expensive | With the warm pool, 0.1's six baselines cost the same core-seconds on that night. |
| `unwarned_rise` penalizes tuned `feedback` | At 0.1's tuned parameters it changes no cost. They now miss one window with 286 workers and hold with 292, for 1.2% more. |
| Parts repeat after expiry, a snapshot or a later sequence | `BlockAppenderTest` passes. |
| Parts or rejections go wrong in a failover | One local run killed each broker once. 90,000 messages in three batches, and 119,976 of a `Producer` with 24 invalid ones, appeared once and in key order. |
