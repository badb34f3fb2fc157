# Review of the storage changes since 0.2

A model's independent reading of replica storage, the new shard formats and the append path, beside Ratis 3.3.1's source.

## Found and fixed

Each case failed before its fix.

| Fault | Why the tests missed it | Fix |
|---|---|---|
| **Loss.** A killed process leaves preallocated zeros in the open segment. Ratis trims them only if `File.length` succeeds. After one failed `stat` it appended behind them and acknowledged, and the next start dropped those entries. | `FileFaultTest` started from a cleanly closed log, and appended nothing after a faulty start. It now does both. | The log is trimmed before Ratis loads it. |
| After a failed fsync of a fetched snapshot file, the retry read it from the page cache, synced it again and installed it. Linux may have dropped those pages. | An injected failure drops nothing. `FileFaults` now lists each file with a failed fsync and no later write, and every case requires none. | Such a file is written again. |
| A new leader's segment can have the name of the one that it replaces. That directory entry was not synced. | No case truncated a whole open segment. | A truncation forgets the synced name. |

An `Error` while restoring a state machine also left its node open, which blocked every restart. That one has no test.

The first model let a truncation count as a rewrite. Ratis truncates at every close, so `LeaderFileFaultTest` then passed without the
rewrite of the open segment. It now fails without it.

The sweep mostly waits for the retry delay. With 64 threads instead of 16 it takes 2.5 minutes instead of 7, on a busy 32-core machine.

`limits.txt` had been changed to fill every disk. It had thereby lost the case of one full disk, and of refusals while one disk is full. It now
has those and the new case, and demands the contract while only one disk is full. That version has not been run.

## Examined and dismissed

| Suspicion | Why it holds |
|---|---|
| Ratis ignores a failed fsync while it closes a segment | It syncs before any task that is not a write, so nothing is pending. |
| After a truncation, Ratis completes a write before its fsync | `InboundRpc.verifyReply` compares with the flush index, also without the thread handoff. |
| Ratis reopens a segment at position 0 if `File.length` fails | It asserts the channel's size. |
| Old entries give other bytes in this release | Entries without a time give version 2 records and the old `key_score`. `UpgradeTest` now compares the replayed files with each release's. |
| A 0.2 checkpoint indexes a decomposed match, which a filter would skip | 0.2 already normalized that index. |
| A final series row can change | Time never decreases in a log, and the open second follows the oldest unscored message. The checkpoint holds the open totals in order. |
| Chunk keys change the output | They are part of the entry, and sliced or old chunks are scanned. |
| The joint command saves a refused batch, or acknowledges a superseded one | It appends only after an accepted registration, and any other result of the append takes the two-step path. |
| Topology, cached values, agent state or the marker take an error for absence | Only `NoSuchFileException` and a failed checksum count. |

## Left

- A read error in a shard file starts a repair. If the file then verifies, the replica fetches a snapshot and restarts. That costs time, not data.
- After a failed restore a replica verifies every file, so a bad sector then blocks it until the process restarts.
- A flush that was queued before a truncation can clear its flag early, which causes a needless rejoin guard. The unsynced name was [fixed later](failover-review.md).
- With one broker down, a restarted broker with a wrong clock wins the tie for `received_ms`. Fixed in ecfb4491.
- No sweep fails the operations of the real shard state machine.
